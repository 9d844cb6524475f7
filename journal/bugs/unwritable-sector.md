# One sector that took no write stopped all saves

An independent model that tested failing disks found it. The block was tried 199 times in 50 s, through a restart.

**Cause.** A commit was only ever repeated at the same place.

**Fix.** The fourth failure in a row writes the ledger anew, and the old files are kept so that the sector stays taken. [The account](../a-ledger-written-anew.md) has the rules, the options and the costs.

**Test.** `node/test_failing_disks.py`, `test_a_sector_that_takes_no_write_costs_a_few_tries`.
