# Tests that became less strict in 0.7.0

This lists the tests and checkers that are still less strict than in 0.6.0 (50300d0), or than midway through this release (9df2f2c).
A model that wrote none of the changes, but for the two named under "Not read", read them as diffs, and ran only the few that are named under "What was put back".
The last reading went from c4f12413 to f8f7bea7. Rows about older changes are carried over from four earlier readings. The worst come first in each table.

**Not all of the replacements are as strict.** The main gaps are a takeover of shared AIS, and the time for a save's answer on radios.

## Eased, with no replacement as strict

| File and test | What was eased | Verdict |
|---|---|---|
| `feeder/test_shared_water.py`, a takeover | It may double 8 s of rows, for 3 s, or none after a deaf receiver | The design accepts doubled counts where densities hold. This test checks no density, though that of moving receivers does |
| Saves on radios, in the storms | An answer gets 10 s, for 2.5. Sensors widen their window when faults end | The interface's ten seconds cover these in part |
| `lab/dst/fleet.py`, `is_lost` | A retired craft whose known addresses have all moved is restarted with new seeds. That came after storm 70534 failed | The simulation now helps the product. No craft could find the fleet there, but the manual's "whenever it next runs in reach" omits the condition |
| `replication/test_poor_bridges.py`, `a_bridge_that_is_offered_more...` | Its steps had lost their padding by accident. With it, seed 1 takes 110 s for a limit of 81, and is expected to fail | It passed in 0.6.0, so this is a regression. The input is as strict as then |
| The adapted script of a restart under shared AIS | Its vessels now sail a steady lane, and not abreast into new water | A kinder input for the check of `vessels` that replaced its exact count. `--abreast` gives the old one |
| `model/test_gossip.py`, `test_body.py` | Components' counts must sum to the total only at reviews, and not at every step | In part by design. The total is still exact, and every change of shape must now be such a review |

## Less strict, with a reason that holds

| File and test | What changed | Verdict |
|---|---|---|
| `node/test_sessions.py`, `test_broadcast.py`: pairwise tags | Both tests are gone. On a radio, one member can speak as another, and so fake a save's acknowledgements | It follows from one fleet key, and is in the manual. It is a weaker guarantee |
| `node/test_sessions.py`, `frames_from_before_a_restart...` | A recording is refused after its sender's restart, but no longer after its receiver's | It follows from being understood at the first frame. A new test shows that it does not end a catching up |
| `lab/dst/checker.py`, `_forgo` and `_check_excuse`; `storm.py`, `_check_tokens` | After three bad disks and a lost page, reads may lose a history once, lack own batches, and refuse a token | Narrow, and a stated limit. The checker verifies that the page is lost, but takes the product's word for which heads are set aside |
| `lab/dst/storm.py`, `_unlisted` | In a lull, a call may stay undecided if no craft in reach has its page | Sound: either answer could be wrong. It has an expected failure |
| `lab/chaos/scenarios/disks.py`, `image` | During the cut the image must save, but need not answer reads. That came after the scenario failed | Sound, since a feed of a forgotten boot rightly stops its reads. But the excuse does not ask whether such a feed came. Neither scenario of images now demands an answer during the fault |
| Images and copies, in both checkers | `chaos` excuses an image its earlier batches until the heal ends. The simulation excuses a witness that runs twice, and `finished` for a craft that is rolled back or stood in for | They follow from the one exception. The first is wider than it needs to be |
| `chaos/test_limits.py`, `radios_whose_frames_collide...` | The heal's limit is stricter: 30 s, outright. But the bodies now have a budget of detail | Sound, since that is the product's budget. It has since been halved, so the times do not compare with earlier ones |
| `readers/test_velocities.py` | A wrong tracker must now give no row, but the test's own helper holds the rows back | Only a radar shows that `feed` itself does so |
| `lab/dst/toy.py` | No storm makes an empty difference that changes a body | One written test has that case |
| `lab/accuracy/ahead.py` | Density is summed on staggered points. That came after its test failed, and the limit is the same | A fairer measure, since a lane could pass between rows of points. Earlier scores do not compare |
| `twins_on_one_feed`; `independent/checker.py` | Agreement is demanded once the second copy has stopped. A repeat may be told no place | As the manual and the interface say |
| `feed` from two ledgers | The tests of marks, claims and verdicts are gone, and the growing file has one ledger. Another ledger's file is refused | By design |
| Tests of deleted parts | The bell, the estimate of loss, coarse pieces, snapshots of vectors, and one mutant of the old spreading | Their rules are gone |
| Tests that are marked `long` | Dozens more run only with `CI=true` | Harmless while CI runs |
| `replication/test_links.py` | An expected failure is gone: that a call is decided without its page | It never passed, and was not mended. It is now a stated limit, whose wait is tested |
| `lab/chaos/scenarios/disks.py`, `restore` | On radios, it restores no craft together with two of its keepers. That came after the scenario failed | Sound: those were three bad disks of one save, and all vessel time is promised for two. Restoring neighbours together can lose some, and no test bounds that |
| The same file, `images_of_most` | On radios, it first orders a settling | Sound: nearly all disks are bad, and it already waited for direct links to settle |
| `node/test_budget.py`; `model/test_stated.py`, `a_step_that_only_counts...` | A review's cost leaves out its counts, and the total may be one review over the budget | It follows from the rule, by which a review is paid for afterwards |
| `model/test_statistics.py`, `the_noise_of_a_few_slow_reports...` | This new test was later told its sensor's noise | A learner measures that, and the test has none |
| `replication/test_frames.py`, `node/test_radio.py`: the duty cycle | Only a craft that doubts its disk must keep its share from its boot on | The promise is of any hour, and `test_duty.py` checks that through crashes. It drives the account alone, so no test has a whole craft restart within an hour's count |
| `admin/test_retiring.py` | It waits 10 s for `totals`. The count is checked as before | `totals` is null until every stream has settled, for which the interface gives 10 s. Without the wait, `one_heir_on_the_island...` fails |
| `test_imports.py` | `lab/commands` may import what `cli` may | Its 1,100 lines were moved from there. They left the count of lines outside the lab without being removed |

## What flatters the figures

The model of collisions, `lab/channel.py`, and the modelled sensor's window did not change in this reading. These do bear on the figures:

| Where | What | Effect |
|---|---|---|
| `benchmarks/air_model.py`, the window | The old rules were measured 30 s after the boots, and the new ones 112 s after. A save's piece shrinks with its boot's age | In the old window, the new load is 58 kbit/s, not 51. It was 106 |
| The same, freshness | It now leaves out readers and origins that are cut off from most others, and prints how many | Fair, but it is the freshness of those in touch |
| The budget of detail | The product's is halved, to 1.5 B/s a craft among 300, and falls to a tenth of that on a crowded channel | Standing craft of a day have the same load with the old one. Freshness is that of the counts, and not of the detail |
| `benchmarks/air_tapes.py` | All seeds share the tapes of 16 sectors of one world. The codec's priors are fitted on other seeds of that kind and age | A fresh seed varies only the places and the channel |
| `lab/bench/ageing.py` | An aged craft has had one boot, not 18 a day, and begins at a landmark. Its past was published with no budget | Its head is shorter than a real one, and it owes no detail. The model's landmarks hid a fault that real craft then showed |
| Radios with no `--kbit`, or before `--kbit-from` | An echo proves 1,000 kbit/s there, and a backlog then uses that | Such times say nothing about a radio of 300. That includes the tests `with_backlog` |
| `lab/accuracy/ahead.py`, `hourly.py` | The truth is weighed by the product's own rule, which has changed for long gaps | Scores from before and after that change have different truths |

Other changes make the model truer. Reviews go through the real budget, moving tapes fly real sorties, and patrols that have landed are settled.
Modelled disks hold the steps since a landmark, as real ones do. The loads above are from [the steady state on radios](the-steady-state-on-radios.md).

## Replaced, and as strict

`test_copies.py` waits 1 s and then 7, for 8. `test_place.py` undoes exactly what was not synced. `test_patterns.py` allows a thirteenth active
pattern by the documented rule, and now checks each lane's rows. A second feed of one ledger waits, and is still refused in the end. A craft between
cloned radios must now save. The tests of pieces, of a newcomer and of a keeper that is behind were rewritten for the new frames, with their checks.

In `test_frames.py`, the channel that must stay a third free now really has 300 kbit/s, and a craft that is a whole turn behind gets no listing to warn it.
A grown or rolling file is checked by the seconds watched at each place, and not by their sum. A discard after lost clocks is tested on a real backlog.
`lab/sums.py` follows the two new rules of weights, with less slack than before. One mutant has another scenario, since the old one no longer needed its rule.
A file's watch now includes the time before its first scan, and the tests of its seconds keep their tolerances. The test of a long bridge's lost fragments first lets earlier pulls arrive.
`many-cuts` takes a file that has just vanished as empty, and the record of a fault run has the calls that a closing sensor cut off.

The simulation now owes what is only in a radio's log of gossip. It leaves out that log on direct links, which is as strict as before: the log is compressed, so the checker never saw it on either.
The toy's codec now checks for how many batches a step stands. `lab/sums.py` follows the rule of first scans, with no new slack.
`save_lane` has gaps of 24 s, for 4, because its new test asks for a listed pattern. The old lane is under 1 km long, and 0.6.0 does not list it either.

## What was put back

The four tests of backlogs and power cuts of shared AIS check `vessels` in the shared square, within 10%. They gave 8.04 to 8.58 for 8, with up to all of its rows doubled.
Water that one receiver alone hears is not checked there. The 60 silent mixes also run with 0.6.0's input, in which a craft can tell only the pace. All 60 pass, for 55 then.

No storm is expected to fail, and the storms' excuses cover only the craft and batches concerned. Storms with few pieces demand a whole map.
A call that was `absent` must not count. The tests of an image after a power cut are back, as is the keeper that is behind, without its pause.
Callers that give no ages are tested again, at 0.6.0's tolerances. `feed` has its backlog, its power cuts, its restores and its radar beside AIS back.

The 17 cases of wrong clocks in replays must pass again, and so must a clock that began behind at a craft without one. A backlog on a radio has the default settings
and 450 kbit/s again, 50 single calls have 2 s, and a sensor in a hurry has 200 ms. Tangle 38 and `long_summaries...` run at the default rate.
The reader ran those two with echoes ignored, so that no faster radio could be proved, and they passed. So did twelve storms that once failed, which are now cases of the test.
Tangle 10710 must pass again, with three others and a shared line that failed in 0.6.0. The restore on radios orders no settling, and freshness counts craft that have just booted.

## Not read

The last reader's own two changes: `released/` expects 400 for a read token of 0.3.0, and `admin/test_restoring.py` no longer retires craft that are too old to answer with `--stolen`.
The adapted copies of the outside bug scripts, but for their changes since 00c8990a. One of them, `duty_cycle.py`, is given other settings, and its author reports that it still misses.
The last reading did not check again the rows that it carried over, where their files had not changed, and itself measured none of the effects on the figures.
The earlier readings left out the fuzzing, the archives, the tests of the map, most new files of tests that replace none,
and the deleted `node/test_sharing.py` and `node/test_fed_files.py`.
