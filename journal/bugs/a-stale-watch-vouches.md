# An owner's watch from before a power cut vouches for later reports

**Symptom.** One run in nine of the test of an owner that stays off after a power cut counted 160 rows of 240.

**Cause.** A feed takes the first watch that it sees of an owner to end now. If it then learns a later watch from before the cut, it believes that the owner listened for that much longer after the restart.
A feed that stops before any fresh watch corrects that leaves those reports to the owner.

This was first found by reading. We then took the fix out and logged each watch and each report that was left. Two runs of ten failed, with 40 and 22 rows lost.
In both, the dead owner's watch advanced when its craft booted, by 3 and 9 s, and the log showed those rows being left to it at the stop.

**The first fix was not enough.** It let an owner vouch once its watch had advanced twice. But the logs showed more places that hold a watch: the feed's own craft has an old one on disk, the keepers have later ones, and the owner's craft has the last.
The owner's restarted feeder then adds a batch from before the cut. In two of eight further runs the dead owner's watch advanced twice, which the first fix would have trusted.

**Fix.** An advance counts only if the owner's count of batches has changed since it was first seen, and late enough: after the watch could have ended, or after 10 s. Nor does one count if it comes 20 s after its supposed end.
A feed that stops sooner sends its rows, which may double a few and loses none. Two old watches would still deceive it if each came with a new batch, and about when a live owner's would.

A bound by wall clocks was rejected, since an owner whose clock is behind would never vouch.

**After the fix,** none of twenty runs lost a row. One ran out of time, with all its missing rows still kept on disk. A report for which nobody vouches waits for 95 s and the feeder's own wait, which was 27.1 s of a possible 27.7.
The test allowed only 60 s from its last report, so it now allows those 123 s. Two of ten earlier runs had come within 20 s of the old limit. Sending such reports sooner, once the owner is known to have restarted, was not tried.

**Tests.** The last two in `tests/feeder/test_owners.py`.
