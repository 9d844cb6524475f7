# A keeper never published a saved batch on its own machine

An independent model that tested saving killed five craft, and left off the origin and the only craft on another machine. The keeper that came back did not publish the batch in 60 s.

Its disk named only the origin as a holder, so it applied the rule of two machines anew. Writing down that a save is published would cost each keeper a second fsync, and would still race the power cut.
A keeper on the origin's machine is now asked only once one elsewhere has the save, and is told so. A relay writes that down before it publishes.
Only a save that needs such a keeper, in a fleet of several machines, pays one more round trip and fsync.

`test_a_keeper_publishes_a_saved_batch_while_the_only_other_machine_is_off` in `tests/replication/test_keepers.py` shows it.
