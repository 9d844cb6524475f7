# Short sorties read 28 for 20, and an upgrade took 32 to 30.8 (K49)

An independent model that aged a fleet saw the first, and an outside check the second. Both take a sensor without a watch, and a learner that goes on from a body.

| Cause | Fix | Before | Now |
|---|---|---|---|
| It knows no pace, so its first rows weigh a second. A sensor at 4 Hz was taken to have watched a quarter of one | That second counts as watched | 27.5 for 20, in sorties of 2 s | Within a tenth |
| It has no track to pay for a short pause, which counted as watched | A pause of over 2 s amid vessels is not | 30.7 for 32 | Within 3% |

The aged fleet's script was not kept. Of twelve ways to age one with no network, only this read high. The clock votes, which are mended, may have added to it.

**Cost.** Such a pause takes one more stay.

**Tests.** `tests/model/test_lost_tracks.py`.
