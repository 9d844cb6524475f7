# An old ledger's radar log counted twice

An independent model that tested the feed's fixes found it. 2,000 for 1,000.

**Cause.** Headings are now ranked, so its targets have other positions.

**Fix.** They are known among the run's other rows, or the file is refused. See [the same bytes](same-bytes.md).

**Test.** `test_targets_that_0_5_0_put_elsewhere_are_known_among_its_other_rows_or_else_refused`.
