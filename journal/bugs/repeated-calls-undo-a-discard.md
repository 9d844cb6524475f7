# Calls that were repeated after a restore undid a discard

Found by an independent model that tested the operator's tools: 7,200 of 7,200 discarded rows came back. [`feed` was mended first](files-after-a-discard-or-a-restore.md), which left other sensors.

**Cause.** A repeated call without ages looked new.

**Fix.** [A discard names its craft's last calls.](../a-discard-that-returns.md#calls-that-come-again)

**Test.** `test_discarded_calls_stay_so_when_they_are_repeated_after_a_restore`.
