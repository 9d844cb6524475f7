# A radar without ids counts too few vessels

The test of this bug has not been run, and is only [a patch](../patches/a-test-of-crowded-lanes.patch).

This is open. `tests/model/test_crowded_lanes.py` has the case, and [the first attempts](../measured-watching.md#crowded-lanes-without-ids) have the cause.

**Where the time goes.** In `radar` 118103, with 30 craft for 200 s, the rows of true vessels weigh 0.79 of the true vessel time. The map reads 0.80, and a central counter 1.00.
So the loss is in the weights that the tracker gives, and not in `other`, the exposure or the scorer. The five craft that lose most see 77 to 97 vessels each, and weigh 58 to 69% of them.

**Tried.** The penalty on a row that comes early only chooses its track. It stays out of the score, and is off until an interval has been learned.

| Penalty | `vessels`, seeds 118103, 119101, 119102 | Their RMSE | A lane of 56 | A narrow lane of 96 |
|---|---|---|---|---|
| None | 0.80, 0.88, 0.80 | 0.179, 0.111, 0.124 | 24 | 11 |
| 1.5 | 0.83, 0.89, 0.82 | 0.172, 0.163, 0.123 | | |
| 3 | 0.87, 0.92, 0.86 | 0.168, 0.115, 0.122 | 27 | 16 |

Every run lists the right number of patterns. `patches/early-rows-lose-the-choice.patch` has the last row. It is a gain and no cure, and neither the tests nor the other kinds of world were run on it.

**Left to try.** In the lane of 56, the learned noise of a position is still 51 m, for a true 5 m. A gate at a chi-square of 20 beside this penalty, or a larger penalty, may stop that.
