# A craft whose disk hung passed for healthy

An independent model that tested failing disks found it. It saved nothing and answered no read, yet `/healthz` was 200, `wakemap_ready` was 1, and the log was silent.

**Cause.** The driver knew only of writes that had returned.

**Fix.** A write that is seen unfinished for 5 s counts as failed until it ends. [The account](../a-ledger-written-anew.md) has the rules, the options and the costs.

**Test.** `node/test_damage.py`, `test_a_write_that_hangs_shows_in_the_crafts_health_until_it_ends`.
