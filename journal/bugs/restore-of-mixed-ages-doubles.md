# A restore from copies of several ages doubled rows, or erased new ones

An independent model that tested administration found it: 11,250 rows of 6,250, or 3,000 saved rows gone.

**Cause.** Craft went on from an older copy's history before the newest had been up.

**Fix, tests and cost.** See [A restore, and its era](../a-restore-and-its-era.md).

The first script expects reads and saves before the last copy is up. Those are now refused.
