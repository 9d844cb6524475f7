# A key that 0.2.0 had dropped came back with a restore

An independent model that tested the operator's tools found it. After an upgrade, craft were restored from before the drop. The dropped key got 200, and the good one 401.

**Cause.** Craft remember the keys that a roster names as dropped, and releases before 0.6.0 named none.

**Fix.** A command that reaches such a fleet gives its working keys an early date, and revokes every key that has none. A folder that has not caught up does nothing, since it could revive a key that was dropped after its copy was made.
I first named every key that those releases could have derived. The tester's script still failed, since the keys of 0.2.0 were random.
A second model then revived the key with an old folder that reached only a laid-up craft. So most craft must now be heard, and the date is the roster's version.

**Test.** `test_a_key_that_an_early_release_dropped_stays_dropped`, in `tests/admin/test_revocations.py`.
