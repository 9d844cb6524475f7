# An old ledger's radar log counted twice

An independent model that tested the feed's fixes found it. 2,000 for 1,000.

**Cause.** Headings are now ranked, so its targets have other positions.

**Fix.** The file is refused. See [the same bytes](../same-bytes.md).

**Test.** `test_targets_that_0_5_0_put_elsewhere_refuse_their_log`.
