# A log with 2,000 versions could be fed no more

An independent model that tested the feed's fixes found it. The craft was "still learning what was fed" for good.

**Cause.** Each old mark that it learned pushed out another.

**Fix.** A run that ends [replaces its file's earlier marks](../same-bytes.md#forgetting-nothing-in-bounded-space), and all craft fold the same oldest ones.

**Tests.** `test_craft_keep_few_versions_from_before_the_last_that_is_saved`, `test_a_craft_that_was_away_for_many_runs_catches_up_and_then_all_are_quiet`.
