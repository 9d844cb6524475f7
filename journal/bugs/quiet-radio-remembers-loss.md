# A quiet radio remembered a spell of loss for half a minute

**Found** by the simulated storms of retirements and of restores. In a few, a sensor's queue outlasted 30 s on a channel that had long been clean.

**Cause.** The estimate of loss was an average over 200 frames. Among a few neighbours that is 20 to 35 s. Meanwhile nothing went between beats, so a stream saved a few batches a second, not fifty.

**Fix.** It also decays in 5 s. A first version gave more weight to a frame after a pause. A frame that was overtaken then counted as lost with more weight than its arrival took back, and a clean channel passed for lossy.
So the lost and all frames are now counted apart, and decay alike.

**Test.** `test_a_quiet_channel_soon_forgets_a_spell_of_loss`, in `tests/replication/test_broadcast.py`.
