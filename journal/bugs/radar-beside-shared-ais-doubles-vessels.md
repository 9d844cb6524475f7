# A radar beside shared AIS doubled its vessels

An independent model that tested the clients found it. 20 read 43.

**Cause.** Targets were newer than any report that was left, so they were learned from.

**Fix.** They are only counted while their vessel's last report was another craft's.

**Test.** `test_a_radars_rows_are_only_counted_while_another_craft_follows_their_vessel` in `tests/sensors/test_tracks_and_sectors.py`.
