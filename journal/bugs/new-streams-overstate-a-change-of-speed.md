# A slowed lane read 3 to 4% too slow once its craft began new streams

A change to the weights showed it, by failing `test_a_slowed_lane_stays_slow_when_its_craft_begin_new_streams`. Release 0.7.0 passed that by its seed: six of eight seeds fell below the limit of 4.947 m/s, for a true 5.1.

**Cause.** The old stream's piece and the new one's each state their change against their own long run, and the mean of the two by vessels is right. But each one's weight also grew with its own stream's watch, so the old one counted too much.

**Fix.** All pieces of a pattern get the same window. The eight seeds now read 5.02 to 5.13. The test's limit is unchanged, and it has gained the worst seed.
