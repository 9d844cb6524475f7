# Short sorties read 28 for 20

An independent model that aged a fleet saw it. It takes a fast sensor without a watch, and a learner that goes on from a body.

**Cause.** That learner knows no pace, so its first rows weigh a second. A sensor at 4 Hz was taken to have watched a quarter of one.

**Fix.** That second counts as watched. Sorties of 2 s read 27.5 for 20, and are now within a tenth.

The aged fleet's script was not kept. Of twelve ways to age one with no network, only this read high. The clock votes, which are mended, may have added to it.

**Test.** The last of `tests/model/test_lost_tracks.py`.
