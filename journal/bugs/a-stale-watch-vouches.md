# An owner's watch from before a power cut vouches for later reports

**Symptom.** One run in nine of the test of an owner that stays off after a power cut counted 160 rows of 240.

**Cause.** A feed takes the first watch that it sees of an owner to end now. If it then learns a later watch from before the cut, it believes that the owner listened for that much longer after the restart.
A feed that stops before any fresh watch corrects that leaves those reports to the owner.

This was first found by reading. We then took the fix out and logged each watch and each report that was left. Two runs of ten failed, with 40 and 22 rows lost.
In both, the dead owner's watch advanced when its craft booted, by 3 and 9 s, and the log showed those rows being left to it at the stop.

**The first fix was not enough.** It let an owner vouch once its watch had advanced twice. But the logs showed more places that hold a watch: the feed's own craft has an old one on disk, the keepers have later ones, and the owner's craft has the last.
The owner's restarted feeder then adds a batch from before the cut. In two of eight further runs the dead owner's watch advanced twice, which the first fix would have trusted.

**The second fix.** An advance counts only if the owner's count of batches has changed since it was first seen, and late enough: after the watch could have ended, or after 10 s. Nor does one count if it comes 20 s after its supposed end.
A feed that stops sooner sends its rows, which may double a few and loses none. Two old watches would still deceive it if each came with a new batch, and about when a live owner's would.

A bound by wall clocks was rejected, since an owner whose clock is behind would never vouch.

**After the fix,** none of twenty runs lost a row. One ran out of time, with all its missing rows still kept on disk. A report for which nobody vouches waits for 95 s and the feeder's own wait, which was 27.1 s of a possible 27.7.
The test allowed only 60 s from its last report, so it now allows those 123 s. Two of ten earlier runs had come within 20 s of the old limit. Sending such reports sooner, once the owner is known to have restarted, was not tried.

**The rule that replaced both.** They guessed from the pace at which news came, and old news can come at any pace. The arrival of a watch bounds its end only from above, so a feed needs a bound from below. It now has two, and an owner vouches only up to the later one.

| Bound | It holds if |
|---|---|
| The watch's own date, if that lies within 10 s before the date that the arrivals give | The clocks are right. A wrong clock passes only if its error equals the news' delay within those seconds |
| 60 s before its watch advanced, if its craft had been in reach for 60 s | Craft in reach share a review within 30 s. No batch of over 30 s owns water, so that watch is under 60 s old, whatever any clock says |

So the wall clock came back as a witness that can only help. An owner whose clock is wrong vouches after about 75 s, where it took about 30.

Two smaller faults went with it. An owner's run counted as unbroken by the feed's own estimates, which old news had made too late. It now goes by the owner's clock alone.
And a feed that stops trusted any new batch of a lone owner, also one of its restarted feeder. It now does so only if that count has not paused for 5 s since the owner's last watch.

**What is left.** A feed that is told to stop cannot wait for proof. It trusts an owner that has met either bound up to that owner's last news. If the owner has just died, the reports of that news' delay are lost, which is usually a second or two.
A living owner gives the same inputs, so the only other choice is to double up to a minute of reports at every stop.

**Tests.** `tests/feeder/test_owners.py` gives a feed old watches at a live owner's pace, under three clocks.
