# A failed fsync and two restarts lost the whole ledger

An independent model that tested failing disks found it. With storage full for a few seconds, 63 of 113 saved batches counted.

**Cause.** The boot read the failed commit from the page cache, and wrote later ones behind a hole. The next boot called that damage. So it did a read error behind the last commit.

**Fix.** The cache is dropped before the reading, and damage keeps all that came before it. [The account](../a-ledger-written-anew.md) has the rules, the options and the costs.

**Test.** `node/test_failing_disks.py`, `test_a_commit_that_only_the_page_cache_has_is_not_built_on`.
