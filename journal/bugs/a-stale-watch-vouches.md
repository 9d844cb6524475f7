# An owner's watch from before a power cut vouches for later reports

**Symptom.** One run in nine of the test of an owner that stays off after a power cut counted 160 rows of 240. The fleet's own count was 80 short, which is ten seconds of reports.

**Cause, as far as it is known.** A feed takes the first watch that it sees of an owner to end now. If it then learns the owner's last watch from before the cut, ten seconds later by that clock, it believes that the owner listened for ten seconds after the restart.
A feed that stops before any fresh watch corrects that leaves those reports to the owner. We found this by reading, and a unit test shows it. Seven more runs did not repeat the loss, so it is not proved to be that run's cause.

**Fix.** An owner vouches for nothing until its watch has advanced twice. A feed that stops sooner sends its rows, which may double a few and loses none. Three stale watches in a row would still deceive it.

**Test.** `test_the_last_watch_of_an_owner_that_is_off_vouches_for_nothing_since`, in `tests/feeder/test_owners.py`.
