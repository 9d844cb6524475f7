# A radar without ids counts too few vessels

**The crowd that was left here is [now mended](../rows-that-name-no-vessel.md#a-crowd).** The rest of this entry is as of 0.8.0.

This is partly mended. `tests/model/test_crowded_lanes.py` has the case, and [the first attempts](../measured-watching.md#crowded-lanes-without-ids) have the cause.

**Where the time goes.** In `radar` 118103, with 30 craft for 200 s, the rows of true vessels weigh 0.79 of the true vessel time. The map reads 0.80, and a central counter 1.00.
So the loss is in the weights that the tracker gives, and not in `other`, the exposure or the scorer. The five craft that lose most see 77 to 97 vessels each, and weigh 58 to 69% of them.

**Tried.** The penalty on a row that comes early only chooses its track. It stays out of the score, and is off until an interval has been learned.

| Penalty | `vessels`, seeds 118103, 119101, 119102 | Their RMSE | A lane of 56 | A narrow lane of 96 |
|---|---|---|---|---|
| None | 0.80, 0.88, 0.80 | 0.179, 0.111, 0.124 | 24 | 11 |
| 1.5 | 0.83, 0.89, 0.82 | 0.172, 0.163, 0.123 | | |
| 3 | 0.87, 0.92, 0.86 | 0.168, 0.115, 0.122 | 27 | 16 |

Every run lists the right number of patterns. `patches/early-rows-lose-the-choice.patch` has the last row. It is a gain and no cure, and neither the tests nor the other kinds of world were run on it.

**What helped.** The noise of a position is now learned from the nearest of a track's last four rows, and not from the last. A track that goes to and fro between two vessels then no longer widens the gates.
And a row is also held against the chance of a vessel that has no track yet. The figures are shares of the truth, on one seed.

| Change | A lane of 56 | A narrow lane of 96 | The first with 20 m of noise | A lane of 14 with 40 m |
|---|---|---|---|---|
| None | 0.44 | 0.16 | 0.46 | 0.90 |
| A first guess of 5 m for the noise | 0.95 | 0.51 | 0.96 | **2.92** |
| The nearest of four, roughly scaled | 0.78 | 0.18 | 0.51 | 0.99 |
| The nearest of four, and unfollowed vessels. **Chosen.** | 0.86 | 0.24 | 0.64 | 1.00 |
| The same, with a first guess of 12 m | 0.89 | 0.48 | 0.73 | **1.24** |

A small first guess fails because a noisy vessel gets several tracks, each of which pays for the same seconds.

On seeds 120000 to 120002, `radar` goes from 0.89, 0.84 and 0.87 to 0.92, 0.87 and 0.88, and its RMSE from 0.113, 0.228 and 0.132 to 0.110, 0.266 and 0.119. Its patterns stay exact.
Of three worlds of `harbour`, one is no longer exact, and errs by 0.265 for 0.212; the others are unchanged. That is too few to tell from chance. A fold without ids took about a tenth longer, on busy cores.

**What mends a radar that turns.** Its weights need no tracks. The row that best fits another is most often of the same vessel, and so a whole number of turns earlier. `model/learn/turns.py` finds the turn from that,
and a batch's short weights are raised until they average one turn. It does nothing if a row's nearest in the same turn is as near as that in the turn before, as with two plots of one ship.

| Three seeds | A lane of 56 | A narrow lane of 96 | The first with 20 m of noise | A lane of 14 with 40 m | The narrow one with 15 m |
|---|---|---|---|---|---|
| With the turn | 0.98 to 1.00 | 1.00 | 0.98 to 0.99 | 0.95 to 1.00 | **0.19 to 0.32** |

Its test showed another bug. Two plots of each ship, 0.01 s apart, read 0.04: the learned interval fell to that, and tracks ended before the next turn. The tracker now expects at least half a second.

**Left.** In the last column a neighbour's plot fits as well as a vessel's own. The worlds of `radar` report at random, so they have no turn, and gain nothing. In a crowd, missed plots are not made up for.
An independent model found that a thin lane which was scanned faster than a busy one then read 89 for 30. So only rows within 250 m of another track are raised. The table is from before that; at 120 m the narrow lane read 0.88.
