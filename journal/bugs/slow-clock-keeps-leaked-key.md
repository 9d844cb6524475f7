# A slow clock kept a leaked key (partly open)

Found by an independent model that tested the fixes to the administrator's commands. A restored folder, with a clock a day slow, replaced a leaked key while it reached only a stale craft. After the reunion only the leaked key worked, and another `--drop-old` exited 0.

**Cause.** A revocation covers all keys made before a date, so the earlier one took the later key.

**Fix.** A key is dated by the median clock of the administrator's machine and the craft that it reaches, if that is later than its own.
At first it could be earlier too, and an independent model showed two slow craft outvoting a right clock. And `--drop-old` refuses if the folder's last key was revoked by a copy that never saw it.
Counting restores in place of time was rejected: a second restore from one backup would lose to the first, even with right clocks.

**Open.** If the administrator's clock and most of the craft's are slow, or the leaked key was dated by fast ones, [nothing orders the two keys](../what-no-key-can-do.md).
A command could refuse while the clocks in its reach disagree. That was not built: one craft with an unset clock would then keep a leaked key from being revoked, and clocks that agree can all be wrong.

**Tests.** `test_the_crafts_clocks_date_a_key_if_the_administrators_is_wrong`, and the expected failure `test_a_key_outlasts_an_earlier_revocation_whatever_the_clocks_say`.
