# A day that craft saved beyond a broken link was called whole

An independent model that tested the stations found it. Three craft saved two days while the station's own status named them unreachable. `whole=true` gave 27, 1 and 0 passages, for 24 each.
Another tester then showed that the first fix forgot craft that were retired while out of reach.

**Cause.** A station compared its tallies only with the summaries that it had heard.

**Fix.** It lists each craft that is out of reach, from the day on which that was last heard. [The design](../what-a-station-lacks.md#heard-since) says what that day is for a file, an idle craft, a spare and a retired one.

**Tests.** `tests/history/test_absences.py`, and `test_days_that_craft_save_beyond_a_broken_link_are_not_whole` in `tests/history/test_real_stations.py`.
