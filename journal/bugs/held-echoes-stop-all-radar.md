# Radar rows that waited for AIS held up all others

An independent model that tested the feed found it. On the smaller side of a partition, no radar row was saved after 105 s.

**Cause.** A turn read the oldest 5,000 radar rows. Those that have a vessel's MMSI wait for its reports, and filled that window.

**Fix.** The others have a window of their own. It costs an index on them.

**Test.** `test_radar_rows_that_wait_for_ais_hold_up_no_other_target`.
