# Counts that stay wrong

These are the known wrong answers of the model that were tried or traced for 0.8.0, and not mended. Unless another is named, a bug's expected failure is in `tests/model/test_known_counts.py`.
[Crowded lanes](bugs/radar-counts-too-few.md), [random reports](bugs/random-reports-count-too-few.md) and [sensors without a watch](telling-repeats-from-shares.md) have their own entries.

## Tried

**Two sensors that share ids, with clocks 200 s apart.** [A patch](patches/pay-a-crossing-by-its-distance.patch) pays such a gap by the distance sailed. It mends mix 518, and neither 302 nor 117448.
Of 80 fresh mixes from 121000, the same one is misread with it and without. So it was not taken, and it no longer applies cleanly. The test is in `test_clocks.py`.

**A patrol's density errs over 1.5 times as much as a central counter's.** The dead-band had been blamed. That was wrong for `overlap` 117101, with no network:

| Bodies | Error, over the counter's | Bytes of steps |
|---|---|---|
| As published | 1.88 | 357 kB |
| With a quarter of the dead-bands | 1.87 | 461 kB |
| Fine | 1.61 | |

So most of the excess is in the fine cells themselves. Finer cells were not tried.

**Roaming AIS receivers count too few.** A reach that holds 85% of the reports, and not 98%, should leave out the water that is hardly heard. Busy traffic went from 0.91 and 0.98 to 0.90 and 0.98, and sparse traffic from 1.04 and 1.05 to 1.06 and 1.09.
So the rim of the reach is not the cause.

**New York's gates read 6% low.** The same sailing of the raw rows, with no cells, reads 5.9% low, whether for 15, 30 or 60 s. So the model loses nothing. Speeds times weights come to 96% of the distances between reports,
and half of what lacks is legs that end at rest. Moving each row back by half of its gap made it 9.7% low. The rest needs a row to carry its leg, and not its velocity. The test shows only the cutting of corners, on invented traffic.

**`harbour` lost an exact world** to the mend for crowded lanes. The cause is `LOG_UNFOLLOWED`. The crowded lanes' tests now pass without it, but sensors that report at random still gain by it, so it stays for now.

| | With it | Without |
|---|---|---|
| `harbour` 120000: exact; RMSE | No; 0.265 | Yes; 0.209 |
| RMSE of 120001, 120002, 121001 and 121002, whose exactness is the same | 0.292, 0.471, 0.350, 0.775 | 0.295, 0.470, 0.323, 0.775 |
| `vessels` of `radar` 121001 and 121003 | 0.84, 0.89 | 0.83, 0.83 |
| The same of `untracked` | 0.97, 0.97 | 0.94, 0.95 |

## Argued

**The first batch after a boot with a wrong clock.** At its first look, a craft has only its clock and the streams' times. If those are an hour behind, its clock may be fast, or the fleet may have been off for an hour.
If they are ahead, its clock may be slow, or the fleet's may have been fast until this restart. So no rule can date that batch rightly as it comes. It could be moved afterwards, but stated stays cannot yet be moved, and that was not tried.
Nobody else has checked this argument. The test is in `test_known_bugs.py`.

## Traced

**The same rows give other patterns.** It takes no fault. New York's first two days on three craft give 18 patterns. Swapping two batches of each craft gives 17, one resumed learner each gives 19, and 1 cm/s of noise gives 20.
The pieces differ too, from 462 to 501. Seating is greedy, so any change moves a near tie, and all that follow. It has no test.

**`hub` and `opposed` erred more than in 0.6.0.** On three fresh seeds, `hub` errs by 0.116, 0.137 and 0.133, for 0.122, 0.277 and 0.126 in 0.6.0. `opposed` errs by 0.086, 0.089 and 0.105, for 0.079, 0.089 and 0.120.
The one large error is of the one world with a wrong pattern, and this time 0.6.0 has it. So this looks like [that bug](two-lanes-in-one-piece.md), falling by chance.

**An upgrade from 0.6.0 took a lane from 32 to 30.8.** A pause of 5 s after a minute's traffic gives 30.7. It counts as watched, but a resumed learner has no track to pay for it. After half an hour's traffic it gives 32.0.
The same trial showed that such a body read 33.4 before any batch, since its pulse was rounded up. That is mended, and tested in `test_migration.py`. The states of New York's three silent patterns were the same in both releases.

**A range that is stated a fifth too short** did not lower the coverage again. On three seeds, from fine bodies, it is 0.95 to 0.96 either way. The two other figures of that entry were not run again.

**Scoring New York's next half hour is slow, and does not hang.** It took 18 minutes of processor time. About half is learning, and half is asking for velocities all over the water, where only density is used.

**Sweep seed 121162** reads a lane 1.6 to 1.8 times too high for all time. Radar and AIS see all of its vessels, yet one kind's seconds count for a quarter or less. It was not traced further, and has no test.

## Old entries that call a bug open

| Entry | Now |
|---|---|
| Files of three hours read a sixth high | 4% over New York's week, by the present. Its first two days still read 11% high for all time |
| Two files that are sent at once get one date | Mended: `test_two_files_of_different_days_that_are_sent_at_once_keep_their_dates` |
| `vessels` is 80% high after a takeover | Under 30%: `test_vessels_that_another_craft_begins_to_hear_never_count_twice` |
| Shared AIS reads 20% high after 70 s | Within a tenth with no network: `test_receivers_that_start_together_give_the_right_vessels_at_once`. Not run again on real craft |
| A craft with one neighbour leaves a call `pending` | `test_craft_in_a_line_save_through_their_one_neighbour` covers it |
