# Late streams after a power cut

`air_model.py cut --duty 0.028` among 300 patrols agreed within 30 s on 5b3d4251, and after 58 s on 77987927. The test's limit of 30 s stays, and it is marked as expected to fail.

Nearly all pairs of craft and stream are level after 29 s, and all are after 35 s. But at 32, 37 and 48 s, about 200 pairs fall behind again, so one stream has advanced each time.
Those are probably saves that the cut had left unfinished, and whose keepers were slow to finish them under the duty. That was not looked up.

Between the two commits, a fix of the seating changed the recorded traffic, and a card began to say at once that it lacks a lost page. No page is lost in this scenario.

**The card's change is not the cause.** The replication of 5b3d4251, given the new recording, also takes 58 s, with the same pairs behind in every second.
On that recording, seeds 13, 14 and 15 take 58, 32 and 24 s. So the miss depends on which frames collide, and it is not rare: the test's one seed had hidden it.

Release 0.8.0 was not run on other seeds, so we do not know whether it misses as often. That is the next step, and then a trace of the stream that advances at 48 s.
