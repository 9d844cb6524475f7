# A slow clock kept a leaked key (partly open)

Found by an independent model that tested the fixes to the administrator's commands. A restored folder, with a clock a day slow, replaced a leaked key while it reached only a stale craft. After the reunion only the leaked key worked, and another `--drop-old` exited 0.

**Cause.** A revocation covers all keys made before a date, so the earlier one took the later key.

**Fix.** `--drop-old` refuses if the folder's last key was revoked by a copy that never saw it, and asks for a new key. That one outranks both.

**Open.** Until then the leaked key works, and its replacement does not. Nothing but clocks orders the two copies' keys. Letting each revocation take the other's key would be safe, but would stop every sensor.

**Tests.** `test_a_folder_whose_slow_clock_lost_its_key_does_not_settle_for_the_leaked_one`, and the expected failure `test_a_key_from_a_slow_clock_outlasts_an_earlier_revocation`.
