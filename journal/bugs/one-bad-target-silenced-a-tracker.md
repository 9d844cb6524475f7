# One bad target silenced a tracker for good

An independent model that tested the clients and `feed` found it. A target moved with a speed of 0 for a minute. Three minutes later 0 of 401 sound rows were saved.

**Cause.** Only three good legs cleared the verdict, and vessels under 3.9 kn gave none.

**Fix.** Slow vessels give legs. A verdict also lapses 120 s after the last check that upheld it, and the source is then on trial again. See [the design](../holding-velocities-to-positions.md).

**Test.** `readers/test_motion.py`.
