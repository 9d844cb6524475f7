# A grid counted too much under a camera

An independent model that tested the clients found it. Under a camera in a radar's water, `/v1/density` had 1.42 vessels, and the zone 0.94 for 0.92.

**Cause.** The grid used the zone's draws, but not their weights.

**Fix.** `sample.samples` gives both together, so no question can leave them out. Both now read 0.94. A question of over 256 cells used to weigh none, and now weighs the 256 that matter most.

**Test.** `questions/test_uneven_water.py`.
