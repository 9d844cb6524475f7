# A log with 2,000 versions could be fed no more

An independent model that tested the feed's fixes found it. The craft was "still learning what was fed" for good.

**Cause.** Each old mark that it learned pushed out another.

**Fix.** Versions before the last saved one are not passed on.

**Test.** `test_craft_pass_on_no_version_from_before_the_last_that_is_saved`.
