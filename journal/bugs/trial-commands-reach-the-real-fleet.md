# Commands for a trial reached the deployed fleet

Found by an independent model that tested the fixes to the administrator's commands. A discard that was given to a craft of `wakemap up` later took the real craft's 5,000 rows. `name` also refused the real fleet's ids while the trial ran.

**Cause.** Both fleets have one folder, and so one roster. `name` asked the listed craft, and not those that the command had reached.

**Fix.** `discard` and `retire`, which cannot be undone, refuse a trial's `--api`. Other changes still reach the hosts with the next command, and the message that offers that address now says so. `name` asks the craft that it reached.

**Tests.** `tests/admin/test_trials.py`.
