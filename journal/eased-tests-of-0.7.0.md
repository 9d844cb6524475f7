# Tests that became less strict in 0.7.0

This lists the tests and checkers that are still less strict than in 0.6.0 (50300d0), or than midway through this release (9df2f2c).
A model that wrote none of the changes read them as diffs, and did not run them. It read from 9df2f2c to 609e567, and on to 3880263,
which has the new spreading. Rows about older changes are carried over from two earlier readings. The worst come first in each table.

**Not all of the replacements are as strict.** The main gaps are backlogs on a radio with the default settings, and wrong clocks in rows that are replayed.

## Eased, with no replacement as strict

| File and test | What was eased | Verdict |
|---|---|---|
| `replication/test_tangles.py`: seed 38, and `long_summaries_cross_a_lossy_radio...` | They passed with the default settings, and now must pass only when told of 1,000 kbit/s. At the default of 300 they are expected to fail. The second takes 29 to 36 s there, for 30 | A step back, openly pinned. The expected failures have no upper limit. Since this reading, they take only lateness |
| `replication/test_broadcast.py`, the tests `with_backlog` | They are told of 2,000 kbit/s. The backlog may fill 1,000 kbit/s of the channel, where it had 450 | The share follows from the new rule. But 900 kbit/s would have kept the old limit, and now the old times are met with twice the air |
| `model/test_arrival.py`, `test_clocks.py`, `test_present.py`: each use of `expect_misread` | 17 cases of a wrong clock, in rows that come faster than real time, passed in 0.6.0. They are now expected to fail | A step back, openly pinned. They pass in real time, but for the young map, which is right only to 1%. An expected failure bounds no error |
| `model/test_clocks.py`, the 60 silent mixes | 55 pass, as in 0.6.0, but the five that fail passed then. Half of the mixes now come in real time, with a right clock at the craft | The same count, on a kinder input |
| `model/test_clocks.py`, `a_clock_that_began_behind...` | The craft has a right clock. In 0.6.0 it had only its uptime and its neighbours | That case is gone, and is no expected failure |
| `replication/test_tangles.py`, seed 10710 | It passed in 0.6.0. It takes 31 s for 30, and is expected to fail, up to 60 s | A step back, openly pinned |
| `lab/dst/fleet.py`, `is_lost` | A retired craft whose known addresses have all moved is restarted with new seeds. That came after storm 70534 failed | The simulation now helps the product. No craft could find the fleet there, but the manual's "whenever it next runs in reach" omits the condition |
| `feeder/test_shared_water.py`, the faults of shared AIS | A takeover may double 8 s of rows, for 3 s, or none after a deaf receiver. In a backlog or a power cut, every shared row may count twice | The design accepts doubled counts where densities hold. But the tests of backlogs and power cuts check no density, so nothing replaces the limit |
| Saves on radios, in `test_broadcast.py` and the storms | An answer gets 10 s, for 2.5. A backlog of single calls gets 16 s, for 2. The save in 200 ms is expected to fail. Sensors widen their window when faults end | The interface's ten seconds cover these in part |
| `model/test_gossip.py`, `test_body.py` | Components' counts must sum to the total only at reviews, and not at every step | In part by design. The total is still exact |
| `test_retiring.py`; `save_lane` | The first waits 10 s for `totals`. The second's gaps are 24 s, for 4 | Small |

## Less strict, with a reason that holds

| File and test | What changed | Verdict |
|---|---|---|
| `node/test_sessions.py`, `test_broadcast.py`: pairwise tags | Both tests are gone. On a radio, one member can speak as another, and so fake a save's acknowledgements | It follows from one fleet key, and is in the manual. It is a weaker guarantee |
| `node/test_sessions.py`, `frames_from_before_a_restart...` | A recording is refused after its sender's restart, but no longer after its receiver's | It follows from being understood at the first frame. A new test shows that it does not end a catching up |
| `lab/dst/checker.py`, `_forgo` and `_check_excuse`; `storm.py`, `_check_tokens` | After three bad disks and a lost page, reads may lose a history once, lack own batches, and refuse a token | Narrow, and a stated limit. The checker verifies that the page is lost, but takes the product's word for which heads are set aside |
| `lab/dst/storm.py`, `_unlisted` | In a lull, a call may stay undecided if no craft in reach has its page | Sound: either answer could be wrong. It has an expected failure |
| `lab/chaos/scenarios/disks.py`, `image` | During the cut the image must save, but need not answer reads. That came after the scenario failed | Sound, since a feed of a forgotten boot rightly stops its reads. But the excuse does not ask whether such a feed came. Neither scenario of images now demands an answer during the fault |
| Images and copies, in both checkers | `chaos` excuses an image its earlier batches until the heal ends. The simulation excuses a witness that runs twice, and `finished` for a craft that is rolled back or stood in for | They follow from the one exception. The first is wider than it needs to be |
| `chaos/test_limits.py`, `radios_whose_frames_collide...` | The heal's limit is stricter: 30 s, outright. But the bodies now have a budget of detail | Sound, since that is the product's budget. At first it was a lighter one. The times do not compare with earlier ones |
| `readers/test_velocities.py` | A wrong tracker must now give no row, but the test's own helper holds the rows back | Only a radar shows that `feed` itself does so |
| `lab/dst/toy.py` | No storm makes an empty difference that changes a body | One written test has that case |
| `lab/accuracy/ahead.py` | Density is summed on staggered points. That came after its test failed, and the limit is the same | A fairer measure, since a lane could pass between rows of points. Earlier scores do not compare |
| `twins_on_one_feed`; `independent/checker.py` | Agreement is demanded once the second copy has stopped. A repeat may be told no place | As the manual and the interface say |
| `feed` from two ledgers | The tests of marks, claims and verdicts are gone, and the growing file has one ledger. Another ledger's file is refused | By design |
| Tests of deleted parts | The bell, the estimate of loss, coarse pieces, snapshots of vectors, and one mutant of the old spreading | Their rules are gone |
| Tests that are marked `long` | Dozens more run only with `CI=true` | Harmless while CI runs |

## Replaced, and as strict

`test_copies.py` waits 1 s and then 7, for 8. `test_place.py` undoes exactly what was not synced. `test_patterns.py` allows a thirteenth active
pattern by the documented rule, and now checks each lane's rows. A second feed of one ledger waits, and is still refused in the end. A craft between
cloned radios must now save. The tests of pieces, of a newcomer and of a keeper that is behind were rewritten for the new frames, with their checks.

## What was put back

The storms pin no seed, and their excuses cover only the craft and batches concerned. Storms with few pieces demand a whole map. A restore on radios must keep
all vessel time, and a call that was `absent` must not count. The tests of an image after a power cut are back, as is the keeper that is behind, without its pause.
Callers that give no ages are tested again, at 0.6.0's tolerances. `feed` has its backlog, its power cuts, its restores and its radar beside AIS back.

## Not read

Three repairs to the harness came after this reading. `many-cuts` takes a file that has just vanished as empty. The record of a fault run now has the calls
that a closing sensor cut off: in `sunk-origin`, two such calls had exactly the 226 rows that the checker took for too many. `air_channel.py` goes on from a coarse mend.
So did one easing: in `a_radar_beside_ais...`, a reading of 13.2 to 22 vessels is now an expected failure, after one run gave 18.8.

New files of tests that replace none, but for `node/test_group.py`. The tests of the map. `benchmarks/air_channel.py`, on which `chaos/test_limits.py` rests.
The adapted copies of the outside bug scripts. The earlier readings left out the fuzzing, the archives, and the deleted `node/test_sharing.py` and `node/test_fed_files.py`.
