# A restored disk gave rows back twice

Found by an independent model that tested a fleet under faults. A lane had 8,000 rows of 4,000 sent.

**Cause.** What was given back after a discard was noted only on that disk.

**Fix.** The body's generation says it. [Late discards](../late-discards.md) has the design and its cost.

**Test.** `test_an_old_disk_gives_none_back_twice` in `tests/node/test_late_discard.py`.
