# Two unnamed sensors with the same ids counted as one

**[A wider rule](../rows-that-name-no-vessel.md#a-placeholder) has replaced this fix.**

It was a listed bug of 0.6.0. The weigher pays for each second of an id once, so the second sensor's vessels weighed nothing.

For a while it was ten times worse, at 0.05 of the truth. A source that alternates between two waters passes for moving, so each of its rows is a first one, and it showed neither a gap nor a look.
That held for any such sensor, whatever its ids, and [a slow turn now counts as a look](../what-a-row-stands-for.md).

**Fix.** The tracker already follows the two vessels apart. The younger is now weighed under the tracker's number, if both have two rows and lie out of each other's reach (`model/learn/namesakes.py`).
One that lies on the other's course is not, since that is one vessel under two clocks.

**What failed.** The first draft gave any row out of its track's reach another track. Positions that a bad sensor scattered by kilometres then paid several times over, and five seeds of the test of a bad sensor failed.

**Test.** `tests/model/test_repeats.py`, `test_two_unnamed_sensors_that_use_the_same_ids_both_count`.
