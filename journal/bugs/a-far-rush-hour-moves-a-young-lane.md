# A rush hour far away moves a young lane's present (open)

An independent model that tested the core found it, with no fault. A steady lane of 6 vessels had been watched for 150 s. It read 7.8 for the present when a lane 25 km away had tripled in the last half hour, and 4.4 when that had fallen to a third.
After 15 minutes it read 6.4. Zones' margins held the truth, and 0.7.0 errs in the same way.

**Cause.** `Present._corrected` multiplies every lane's long run by the harbour's trend. A young lane's long run is itself the present, so the trend counts twice.

**No fix was tried.** A lane should take only the share of the trend that its long run has not seen. That changes every young map, and so needs the sweep and New York scored again.

**Test.** `tests/model/test_known_counts.py`, `test_a_rush_hour_far_away_leaves_a_young_lane_as_it_was_seen`, is expected to fail. It reads 12.4 for 10.
