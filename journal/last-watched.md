# A margin for the last watch

## The problem

A stream keeps 64 stays, so a patrol's older visits are merged, and a merged stay does not say which visit saw which water. `last_watched` was known to be over an hour off at 4% of one patrol's points.
That figure flattered it. Over 24 patrols of 3 to 30 hours, with discs, cameras and sorties, it was 11%. It was 61% for one camera of 900 m after 30 hours.

No bounded summary can date every visit, and to merge by dates would spoil the exposure, which every count divides by. So the answer now has a range, and bodies are as they were.

## Options

To err to one side was measured [before](bugs/left-water-stays-fresh.md): few dates are then too late, but 14% are too early, and nobody can tell which.

We expected that the range would need stays that are widened, since a merged stay keeps only the moments of its centres. It does not. The latest end of the stays that reach a point was too early at 0.1% of points.
Widening took that to none, for a second pass over all stays and ranges that are 6 to 22% wider.

The low edge is the latest start of a stay that had the point in sight for over some share of its time. If it always had, its end serves.

| That share | "Always" | Held | In the worst patrol | Mean width |
|---|---|---|---|---|
| 0.05 | 0.99 | 96.1% | 88.5% | 1.6 h |
| **0.15** | **0.99** | 98.4% | 96.0% | 1.9 h |
| 0.2 | 0.99 | 98.8% | 97.1% | 2.1 h |
| 0.15 | 0.8 | 93.9% | 86.3% | 1.8 h |

## Result

On 20 fresh patrols the range holds 98.7% of the true times, and 97.1% in the worst patrol. It holds 95% of those that are over an hour off.
In the median patrol, its median width is 11 minutes. A quarter of the ranges are over an hour wide, and their mean is three times the mean error. Under a sensor that stands it has no width.

It is found in the pass that already adds up the watch (`fuse/present/visits.py`), which takes no longer for it, and adds about 28 bytes to each point of a JSON reply. The exports still give only the best guess.

The tests are in `tests/model/test_left_water.py`.
