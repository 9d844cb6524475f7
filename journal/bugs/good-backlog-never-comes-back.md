# A discard took a good backlog for good

Found by an independent model that tried to break the new `discard`. All craft that had heard were off for 25 s, without NTP, so the discarded
craft took the command to be as new as its hearing of it. None of the 3,600 good rows that its feed held reached the map.

**Cause.** A row that is only counted cannot come back, and a guess at the date was enough for that.

**Fix.** [Only a true date takes a backlog.](../late-discards.md#a-backlog)

**Test.** `test_a_discard_that_nothing_has_dated_takes_no_backlog`, in `tests/node/test_late_discard.py`.

**Cost.** In that case a bad backlog is learned too, until a second `discard`.
