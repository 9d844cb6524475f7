# The fix of rims

An independent model tested [the exact reading of watches at a rim](../bugs/a-young-lane-at-a-rim-reads-high.md) at b8547b4a, for a few minutes. "Before" is the installed code without the fix, and 0.7.0 was not compared.
**The fix helps, and no crash, stall or new bug showed. What remains of the old bug is larger than the 6% that the known issues gave.**

## On real fleets of three craft

One craft watches twelve lanes of 12 vessels for an hour, and a second adds three scans. The vessels' places depend on the time of the run.

| Run | Result |
|---|---|
| Discs of 1,100 m, twice | **One lane rose from 12.0 to 13.0 (8%),** and in the second run one to 12.6. The others stayed. |
| Discs of 1,030 m, once | All stayed at 12.0. |
| Twelve patrolling sensors over a lane of 30 for two hours, once | It read 31.3 for all time, in 0.09 s. No craft passed 113 MB or logged a traceback. |

The rise breaks the promise that a vessel counts once however many craft see it. The control without a second craft is that of [the earlier report](the-core-with-clients-cut-off.md).

## Leads, from the model alone

| Case | Before | Now |
|---|---|---|
| A glimpse at 50 places: lanes that rise by over 5%, and the worst | 9, and 23% | 2, and 8% |
| A disc of 1,100 m beside a polygon of 2,060 by 200 m that just holds a lane of 12, on 8 seeds | 12.0 to 15.2 | **12.0 to 13.9** |
| The disc beside a sensor without a watch, on 8 seeds | 12.0 | 12.0 |
| Three discs that overlap along a lane of 12, on 30 seeds: mean and range | 12.19; 11.5 to 13.7 | 11.84; 11.1 to 12.5 |
| The first fusion and count of 100 and 300 patrols in one water (copies of four, of three hours each): processor time, one run on a busy machine | 1.5 and 4.1 s | 1.8 and 7.2 s |
| The peak memory of that process | 150 MB | 155 MB |

The rise of 8% at the 50 places is the tile's edge: it goes if pixels at an edge are read exactly too. That of 6% stays even if every sampled probe is read exactly, so it has another cause. The rises on real fleets were not traced.

## The changed tests

- **`tests/model/test_rims.py` is stricter.** Seed 31 must now pass, within the same bounds. The new test of the glimpse has fixed seeds and no clock, so load cannot fail it.
  It judges only the largest of twelve rises: all could rise by 9%, or eleven fall, unnoticed. It was read, and not run.
- **The file with five vessels and a gap of 200 s is rightly changed,** by a0495b8b and not by this fix. The same five come back, so the gap is an outage, and 10,020 s is what the other outages leave.
  New cases of a shorter gap and of two vessels keep the old rule, and the tolerance is still a second. None pins the threshold at exactly three vessels or two minutes.

## Not tried

AIS squares, radar beside AIS, discards, bodies of older releases, real files' polygons, the present and `at`, faults, and the cost of later reads among many patrols.
