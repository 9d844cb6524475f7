# A late discard and a lost disk take good rows (open)

Found by an independent model that tested a fleet under faults. 0 of 6,000 later rows stay on the map. They are counted,
in `other`.

**Cause.** Only their own craft has rows; keepers have sums.

**Fix.** None. [The options, and why each lost.](late-discards.md#a-lost-disk-not-mended) A reboot without NTP has the same effect.

**Test.** `test_the_later_rows_outlast_a_lost_disk` in `tests/node/test_late_discard.py` is expected to fail.
