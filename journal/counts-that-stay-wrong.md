# Counts that stay wrong

These are the wrong answers of the model that 0.7.0 was known to give. *Failed* means that a real attempt did. A test is under `tests/`, and is an expected failure unless its bug is fixed.

| Bug | State | Test |
|---|---|---|
| K15, a radar without ids counts too few | Fixed for a radar that turns. [Failed](bugs/radar-counts-too-few.md) where vessels are hardly farther apart than its noise | `model/test_crowded_lanes.py` |
| K16, several wrong clocks | Failed, below | `model/test_clocks.py` |
| K19, a wrong pattern | [Failed](swaps-and-slices.md) | `model/test_open_faults.py` |
| K20, the same rows give other patterns | Failed, below | `model/test_known_counts.py` |
| K21, random reports | Mended in part. The rest [failed](measured-watching.md) | `model/test_known_bugs.py` |
| K22, gates near a berth | [Failed](gates-and-zones.md) | `questions/test_counts.py` |
| K23, a gate between slow scans | [Fixed](bugs/a-gate-fell-between-slow-scans.md) | `independent/test_sparse_files.py` |
| K24, a cropped file; K25, thinned AIS | [Failed](files-and-ledgers.md) | `feeder/test_watching.py` |
| K26, a route that leaves a lane | [Argued impossible](forecasts.md#a-route-that-leaves-a-lane) without a loss on the lane | `questions/test_forecasts.py` |
| K27, margins on an unusual day | [Failed](gates-and-zones.md) | `questions/test_counts.py` |
| K28, ids change overnight | [Failed](steady-ids.md) | `model/test_ids.py` |
| K29, a flow in parts | [Failed](split-fields.md) | `model/test_grouping.py` |
| K30, a narrow radio learns slowly | [Failed](a-budget-of-detail.md), but [its margin holds](margins-of-young-velocities.md) | `model/test_young_maps.py` |
| K31, a patrol's density | Failed, below | `model/test_known_counts.py` |
| K32, `hub` and `opposed` | Probably K19, below. It had no attempt of its own | That of K19 |
| K33, roaming receivers | Failed, below | `model/test_known_counts.py` |
| K34, young receivers | [Failed](owned-water.md) | `feeder/test_ownership.py` |
| K35, a spinning camera | [Failed](measured-watching.md) | `model/test_stated.py` |
| K36, water passes for watched | Failed, below. Nothing was tried for the water beyond two lanes' ends | `model/test_known_bugs.py` |
| K37, `match` in a harbour | [Fixed](bugs/match-misjudged-ferries-and-racers.md) at 100 knots. Reversals failed, below | `model/test_known_counts.py` |
| K38, gates read 6% low | Failed, below | `model/test_known_counts.py` |
| K39, a sensor that says nothing | [Argued impossible](dating-once.md) | `model/test_known_counts.py` |
| K40, unnamed sensors with the same ids | [Fixed](bugs/unnamed-sensors-share-ids.md) | `model/test_repeats.py` |
| K41, a merged id gives 404 | [Argued impossible](bugs/ids-stop-resolving.md) in a bounded body | `model/test_known_bugs.py` |
| K42, a young map errs more | [Argued impossible](details/model.md) without more radio bytes | `model/test_known_bugs.py` |
| K45, the first batch after a boot | Failed, below | `model/test_known_bugs.py` |
| K46, sensors that misstate their watch | The coverage did not repeat. The density failed, below. The noisy rows' margin [failed](speeds-and-noise.md) | `model/test_known_counts.py`, `model/test_noisy_sensors.py` |
| K47, a thin flow is not listed | Failed, below. Its other cases were not tried | `model/test_known_bugs.py` |
| K48, a flow line on an island | [Failed](following-the-guide.md). Nothing was tried for its high speeds, which may be true | `model/test_open_faults.py` |
| K49, an upgrade costs vessels | Failed, below. Its change of states did not repeat | `model/test_lost_tracks.py` |
| K72, `score --ahead` is slow | Failed, below | `lab/test_ahead_work.py`, for the half that is asking |
| K103, entries that call a bug open | Stale text. See the last table | There |

## Tried

**Two sensors that share ids, with clocks 200 s apart.** [A patch](patches/pay-a-crossing-by-its-distance.patch) pays such a gap by the distance sailed. It mends mix 518, and neither 302 nor 117448.
Of 80 fresh mixes from 121000, the same one is misread with it and without. So it was not taken, and it no longer applies cleanly. The test is in `test_clocks.py`.

**A patrol's density errs over 1.5 times as much as a central counter's.** The dead-band had been blamed. That was wrong for `overlap` 117101, with no network:

| Bodies | Error, over the counter's | Bytes of steps |
|---|---|---|
| As published | 1.88 | 357 kB |
| With a quarter of the dead-bands | 1.87 | 461 kB |
| With place worth three times as much in a split | 1.89 | |
| With first cells of 512 m | 1.62 | Over twice as many |
| Fine | 1.61 | |

So most of the excess is in the fine cells themselves.

**Roaming AIS receivers count too few.** A reach that holds 85% of the reports, and not 98%, should leave out the water that is hardly heard. Busy traffic went from 0.91 and 0.98 to 0.90 and 0.98, and sparse traffic from 1.04 and 1.05 to 1.06 and 1.09.
So the rim of the reach is not the cause.

**New York's gates read 6% low.** The same sailing of the raw rows, with no cells, reads 5.9% low, whether for 15, 30 or 60 s. So the model loses nothing. Speeds times weights come to 96% of the distances between reports,
and half of what lacks is legs that end at rest. Moving each row back by half of its gap made it 9.7% low. The rest needs a row to carry its leg, and not its velocity. Sailing on arcs made it [7.3% low](bugs/a-winding-river-read-low.md). The test shows only the cutting of corners, on invented traffic.

**The same rows give other patterns.** It takes no fault. New York's first two days on three craft give 18 patterns. Swapping two batches of each craft gives 17, one resumed learner each gives 19, and 1 cm/s of noise gives 20.
The pieces differ too, from 462 to 501. Seating is greedy, so any change moves a near tie, and all that follow. A sweep after every batch should let the seating forget its order, and did not.
Three invented estuaries, each in three orders, have 9, 8 and 6 patterns; 6, 9 and 7; and 10, 10 and 8. With those sweeps they have 9, 8 and 6; 6, 9 and 6; and 9, 10 and 8.

**Water that a roamer never saw passes for watched.** These are of one roamer's day, at points 2 km from some place on its path.

| Stays | A body | Unseen, and called watched | Seen, and not |
|---|---|---|---|
| 64, as now | 9.8 kB | 27% | 1.0% |
| 128 | 17.7 kB | 13% | 0.5% |
| 256 | 33.5 kB | 10% | 0.1% |
| 64, and under a minute counts as none | 9.8 kB | 7.5% | 2.7% |

More stays cost bytes and do not cure it. A threshold would deny every true glimpse.

**`match` misses reversed tracks in New York.** At 2% of false alarms for that reason alone, it finds 2.5%. A narrower cone of courses finds 0.3% or none, and places blurred over 30 m, for 90, find 2.0%.
A count of all the raw rows within 60 or 150 m, with no cells, finds 1.0 to 2.2%. So the map loses nothing that a count by place and course could use.

**An upgrade's pause lowers a young lane.** A pause of 5 s after a minute's traffic gives 30.7 for 32, and after half an hour's 32.0. It counts as watched, but a resumed learner has no track to pay for it.
[A patch](patches/an-unwatched-pause.patch) leaves such a pause unwatched, and passes the test. But it also drops ten seconds of truly empty water, which `test_resume.py` caught. A body does not say whether its last vessels had just left.

**Half of the patrols state no watch.** Density errs by 0.32, for 0.16 if all state one. The discs that are guessed around their rows were made 15% smaller and larger, which gave 0.47 and 0.35.

**A thin flow passes for a busy one's tail.** Two vessels an hour sail 9° off a lane of 300. With a lighter tail in the seating, a shorter one, or both, there was still one pattern.

**Scoring New York's next half hour is slow, and does not hang.** It took 18 minutes of processor time. About half is learning, and half is asking for density all over the water.
Points that are twice and four times as far apart take a fifth of that half, or less. But for the same area they sum to 8.7 and 7.3 vessels, for 7.8, which would swamp what is scored.
The test counts those points. No count of work shows why 0.6.0 was faster: on an invented estuary it makes 8,700 calls of functions for a batch, for 8,500 now, and eight times as many for the points.

**The first batch after a boot with a wrong clock.** At its first look, a craft has only its clock and the streams' times. If those are an hour behind, its clock may be fast, or the fleet may have been off for an hour.
If they are ahead, its clock may be slow, or the fleet's may have been fast until this restart. So no rule can date that batch rightly as it comes. It could be moved afterwards, but stated stays cannot yet be moved, and that was not tried.
An attempt bore that out. Letting the streams that are ahead vote at the first look passes the test. It also dates a right clock's batch 3,599 s late, after a fleet whose clocks were an hour fast is restarted with right ones.

**A second AIS file, once only the first one's craft is discarded,** is [mended in part](bugs/a-discard-took-another-files-watch.md).

**A clock that is a little slow at a boot** is [mended in part](bugs/a-slow-clock-at-boot-counted-twice.md), and so is [a young lane beside an old file](bugs/a-pulse-waited-while-its-watch-grew.md). **A young lane at a common rim** has [a patch](bugs/a-young-lane-at-a-rim-reads-high.md).

## Shown by a test, with no attempt

| Bug | Figure | Cause | Test in `model/` |
|---|---|---|---|
| Noisy moored vessels redate the backlog of a sensor without a watch, if another sensor of its craft has filled the gap | 11.0 vessels for 10, and a quarter of the vessel time is lost | They outvote the vessels under way in `Weigher.lag_s`, as in 0.7.0. It keeps no velocities to [compare courses](bugs/slow-vessels-hid-a-clocks-step.md) by | `test_late_batches.py` |
| A water that 0.6.0 watched a minute at a time | The present reads 32.5 for 10, and 7.9 in 0.6.0 | Untraced. From the same body, 0.7.0 also reads 32.5 | `test_migration.py` |
| A retired craft's scattered scans of 5 s, whose rows precede the watch's end | 0.73 of the vessels | A resumed learner's first such scan weighs a second, and its piece's later ones are scaled to that | `test_retried_scans.py` |
| Several craft's pieces of one watch, before their merge | 72 watched seconds for 60, and 9.8 vessels for 12 | A reader takes each stream for a sensor | `test_retried_scans.py` |
| Lanes of retired craft lack some rows | Up to the rows of the calls in doubt | Probably [tracks that no craft can confirm](bugs/merge-sums-a-watch-twice.md) | `test_retried_scans.py` |

**A merge that unlisted a lane without ids did not repeat.** Twelve merges of its 1,090 rows, scattered over two to five learners from the 5th, 20th or 97th scan on, all listed it, with 9.8 to 10.0 vessels for 10. Three lacked 20 rows.

## Traced

**`harbour` seemed to err more than in 0.7.0,** by 0.442 m/s for 0.408 on three seeds, and `LOG_UNFOLLOWED` was blamed. That was chance. On twelve seeds from 150000 it errs by 0.359 for 0.366, and 7 worlds are exact for 6. Single worlds move by up to 0.1 either way.

**`hub` and `opposed` erred more than in 0.6.0.** On three fresh seeds, `hub` errs by 0.116, 0.137 and 0.133, for 0.122, 0.277 and 0.126 in 0.6.0. `opposed` errs by 0.086, 0.089 and 0.105, for 0.079, 0.089 and 0.120.
The one large error is of the one world with a wrong pattern, and this time 0.6.0 has it. So this looks like [that bug](two-lanes-in-one-piece.md), falling by chance.
On three more seeds from 160000 they err by 0.149 and 0.134, for 0.132 and 0.117, and each now has one wrong world, for none. So a small loss is not ruled out.

**A range that is stated a fifth too short** did not lower the coverage again. On three seeds, from fine bodies, it is 0.95 to 0.96 either way. The two other figures of that entry were not run again.

**Sweep seed 121162** reads a lane 1.6 to 1.8 times too high for all time. Radar and AIS see all of its vessels, yet one kind's seconds count for a quarter or less. It was not traced further. Its test is in `model/test_sweep.py`.

## Old entries that call a bug open

| Entry | Now |
|---|---|
| Files of three hours read a sixth high | 4% over New York's week, by the present. Its first two days still read 11% high for all time |
| Two files that are sent at once get one date | Mended: `test_two_files_of_different_days_that_are_sent_at_once_keep_their_dates` |
| `vessels` is 80% high after a takeover | Under 30%: `test_vessels_that_another_craft_begins_to_hear_never_count_twice` |
| Shared AIS reads 20% high after 70 s | Within a tenth with no network: `test_receivers_that_start_together_give_the_right_vessels_at_once`. Not run again on real craft |
| A craft with one neighbour leaves a call `pending` | `test_craft_in_a_line_save_through_their_one_neighbour` covers it |
