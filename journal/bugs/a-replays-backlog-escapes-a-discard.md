# A replay's backlog escaped a discard

Found by the model that mended [replays](replays-and-two-clocks.md). Rows that a feed still held were learned after the discard.

**Cause.** Only `age_s` dated a backlog, and a replay gives none, since the craft would then move its rows to the present.

**Fix.** Such a batch says how long it has waited, in `waited_s`. That is counted from its newest row, so one batch that spans the discard is learned whole.

**Test.** `test_a_replays_backlog_is_dated_by_how_long_it_has_waited`.
