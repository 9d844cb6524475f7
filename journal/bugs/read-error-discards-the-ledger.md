# One failed read threw a sound ledger away

An independent model that tested failing disks found it. After one EIO at each of three boots, 0 of 60 saved batches counted.

**Cause.** A read error was damage at the first try, and damage was a lost disk.

**Fix.** Reads are tried again, and a disk that does not work ends the boot. [The account](../a-ledger-written-anew.md) has the rules, the options and the costs.

**Test.** `node/test_failing_disks.py`, `test_a_read_that_fails_for_a_while_costs_nothing` and the three after it.
