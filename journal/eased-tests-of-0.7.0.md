# Tests that became less strict in 0.7.0

A model that wrote none of the changes read them as diffs, up to cb9a76a, and ran nothing. The tests of faults were compared with 66cc246,
where an earlier reading ended. Those of the model and of `feed` were compared with 0.6.0 (50300d0).
"Called for" says whether the release's plan, or the public interface, asks for the change. The worst come first in each table.

**Not all of the replacements are as strict.** The main gaps are callers that give no ages, and `feed` after a restore or a power cut.

One finding has been mended since. The storms excused three kinds of failure by their message, in any number of seeds, and one of those patterns
also matched a wrong count. Now only seeds 383 and 61299 are expected to fail, each in one way.

Three changes came after this reading, and have had no second reader: that one, the upper limit for tangle 10710, and the heal in `chaos/test_limits.py`.
The last is an easing. Past its limit of 40 s it is now an expected failure, and it fails outright only past 50 s.

## Saving and faults

| File and test | What was eased | Called for |
|---|---|---|
| `replication/test_tangles.py`, seed 10710 | It passed in 0.6.0. It takes 34 s for 30, and is now expected to fail, with an upper limit of 60 s | No |
| `chaos/test_limits.py`, `a_restore_on_radios_keeps_all_vessel_time` (new) | Any breach of `exact statistics` is an expected failure. The known loss is 6%; a total loss or a doubling would pass too | No |
| `replication/test_lossy_links.py`, `a_keeper_that_is_behind...` | The limit is one long message again, but the test gained a 30 s pause, which matches a new 30 s timer in the product. That is a change of timing, and the case without the pause is no longer run | No |
| `lab/dst/checker.py`, `on_step`; `storm.py`, `_check_tokens` | After three bad disks and a lost page, a craft may go backwards, forget batches and refuse a token. The excuse covers every craft's batches at that host, and not only those of the craft whose page is lost. It does not enforce the manual's "once" | No. Only the manual states this limit |
| `lab/dst/checker.py`, `_on_saved` | Once another craft has saved a retired craft's call, `finished` is no longer checked against saved batches for any craft, even with no bad disk. The manual excuses only the retired craft | No. The interface excuses only a rollback |
| `lab/dst/storm.py`, eight pieces | A sixth of the storms skip the check for a whole map altogether, even with no bad disk. They add eviction, but cannot catch the eviction bug that prompted them, whose symptom was rows left in `other` | No |
| `lab/dst/clients.py` | After three bad disks, a stuck sensor sends all its earlier calls again, where it sent one. The real client sends `?skip=true`, which no sensor of the storms does | No |
| `lab/dst/checker.py`, `_check_excuse` | It judges by the roster that a disk knew at its first incomplete read, and not by its present one | No; a small change |
| `released/test_released.py`, `..._called_absent_is_never_counted` (new) | A double count after the upgrade is pinned as a strict expected failure | No. The plan says that an upgrade doubles nothing |
| `lab/chaos/scenarios/life.py`, `twins_on_one_feed` | Agreement is demanded after the second copy has stopped, and no longer while it runs | Not by the plan, but the old test contradicted the manual. Sound |
| `independent/checker.py`, `lab/oracle.py` | A repeat may be told no place, although no earlier reply named one. The first gained a floor on the final count | Yes, by the interface |
| Dozens of tests, the mutants and `kill_9_at_any_moment` among them | They are marked `long`, so they run only with `CI=true`. Their checks are unchanged | No; harmless while CI runs |

### The earlier reading's list

| State | Item |
|---|---|
| Mended | CI runs 510 storms. Bad disks renew in each round. An image is held to exact counts, and to the batches that it has saved itself. The tests of a roster told by others, of `tar --atime-preserve` and of a batch that spans a discard exist |
| Partly mended | The two long messages and the cap on pieces, both above. An image is still excused its earlier batches until the heal ends, whoever is in reach |
| Remains | The two pinned seeds are gone; they were expected failures. Radios get 10 s for an answer (was 2.5) and for a fresh save after three bad disks. A one-call backlog gets 16 s (was 2), the 200 ms save is an expected failure, and sensors widen their window when faults end. The interface's ten seconds and the plan's single save cover these in part |
| Remains | An image does not wait for its keepers after a power cut, nor heed a feed's number. A copy from just before a power cut is missed. A witness that runs twice is excused. `test_retiring` waits 10 s, and `save_lane`'s gaps are 24 s; both are now listed by their author |

## Callers that state no watch and no age

The plan's rule on dating calls for deleting the guessing of clocks. It also says that a caller that says nothing is served no worse, "through outages,
reliefs and closed lanes". The written tests of those three in `test_watching.py` keep their inputs and limits. **With a wrong clock, such a caller is
served worse, or is no longer tested.** 0.6.0 passed each case below without ages. Since nothing was run, it is not known which would still pass.
The README lists only the 14% case; the changelog's draft and `journal/dating-once.md` admit the clock that is behind.

| File and test | What was eased | Called for |
|---|---|---|
| `mixes.py`, for `test_clocks.py`'s 60 mixes | Every mix but those of files (about 85%) now gives ages, and half of those state a watch. **That includes mixes with only outages, reliefs, backlogs or late batches, and no wrong clock.** 0.6.0 read 55 of 60 rightly with neither. Minorities with stopped or random clocks, or in the same batch, left the mixes | No. It goes against the promise to such callers |
| `test_arrival.py`, `a_live_clock_that_is_wrong_for_a_while...` | All 30 cases give ages: 200 s behind, an hour behind, reset, and also an hour and a year ahead. Only the year ahead has a new test without ages | By the rule on dating, but against the promise to such callers |
| `test_arrival.py`, `two_live_sensors_of_one_craft_whose_clocks_differ...` | Clocks that are 120 s apart give ages | The same |
| `test_clocks.py`, `a_second_live_sensor_that_is_nearly_as_busy...` | All four offsets give ages, and three of them are ahead | The same |
| `test_clocks.py`, `a_live_clock_that_began_behind...` | All three offsets give ages | The same |
| `test_present.py`, `a_new_live_stream_whose_clock_is_behind...` | All three offsets give ages | The same |
| `test_arrival.py`, `a_minority_with_a_wrong_clock...`, own batches | "random" and "minutes ahead" give ages, so they only repeat the case "live ones". "an hour behind" is an expected failure at seed 2. The bad rows now come one to a batch | No. The plan says that a wrong clock harms no lane, though it speaks of the craft's |
| `test_present.py`, `a_live_feed_with_a_wrong_clock_hides_no_lane` | The tolerance is 10%, for 5% | No |
| `test_present.py`, `a_wrong_clock_does_not_age_a_young_map` | The tolerance is 1%, for a millionth | No; small |
| `lab/sums.py`, `may_have_failed` | For a caller with no watch, a batch that spans a break of over 10 s and three usual gaps is all slack. Its weight may be lost or doubled unseen | No |
| `test_clocks.py`, mix 24 | It passed in 0.6.0, and is now expected to fail, with any exception. It states a watch. Five earlier expected failures are gone, but with other inputs | No |

Several tests of clocks that are ahead now give the time of arrival. A real craft adds that itself, so it asks nothing of the caller, but the craft's clock must be right.

## The rest of the model

| File and test | What was eased | Called for |
|---|---|---|
| `test_gossip.py`, `the_total_is_exact...`; `test_body.py`, `check_usable` | Components' counts must sum to the total, and be near their shares, only once in 32 steps. It was at every step. The total is still exact | In part, by the plan |
| `test_resume.py`, `rows_far_below_a_step...` | `since_t` may be 10 s off, where it was exact | No; small |
| `test_present.py`, the young tide; `test_open_faults.py`, stamps | Two expected failures became passing tests of the limit | Yes, by the plan |
| `test_posterior.py`, strays | The candidate of no pattern is no longer demanded everywhere. The check that weights sum to 1 left this test | Yes, by the plan, but for that check |

## `feed`

| File and test | What was eased | Called for |
|---|---|---|
| `an_interrupted_run_is_doubted...`, now in `test_restores.py` | 0.6.0 refused a file when several batches of a craft that is off might be lost. Now `feed` exits 0 with a warning, and 600 of 1,000 rows are missing. That is a strict expected failure; 0.6.0's covered only the last batch | No. The plan says that own files stay exact after a restore |
| `shared_ais_loses_no_row_and_doubles_at_most_3_s`, now `a_neighbour_takes_over_silent_water...` | Seven faults became three. **The backlog and all three fleet-wide power cuts have no successor that counts rows on real craft.** It may double 8 s, for 3 s (none for a deaf receiver) | The doubling is. Dropping the faults is not: "no hole is left" |
| `test_shared_water.py`, `a_radar_beside_ais...` (new) | It failed with 10 vessels for 12. It was then lengthened from 50 to 135 s, and its vessels were kept from the radar's rim. The first form is not kept as an expected failure | No. The owner's rule forbids this for a fault test |
| `test_shared_water.py`, `vessels_are_right_from_receivers_that_move...` (new) | It takes readings after calm, partition, reboots and clock steps, and checks only the last. It has six craft | No. The plan asks for 10% throughout, with 24 |
| `a_growing_file...among_kills_counts_once` | It has one ledger for two. It also lost a seed, two of seven cuts, its rows out of order, and its log whose clock starts late | Only the one ledger is |
| `a_spool_that_a_power_cut_brings_back_is_not_heard_again` | It is gone. The new test of a torn spool checks another thing | No; the spool was redesigned |
| `a_radar_counts_once_though_its_two_feeds_have_other_keys` | It lost its passing half, in which a craft is away, and a related expected failure. Such a radar's rows now count twice | In part: the design accepts doubled counts where densities hold |
| `test_restores.py`, `rows_of_a_lost_batch_that_two_files_bring_back...` (new) | Lost rows under a new call are a strict expected failure | No. The plan says "never under new ones" |
| `after_a_restore_no_call_is_taken_for_saved...`; `files_that_share_rows...` | The first lost its case `unknown`, and the second its case "in order" | No; small |
| The tests of marks, claims and verdicts | They are gone. Another ledger's grown file is refused, and two ledgers may double a file across a partition or at once | Yes, by the plan |

## Not read

Anything before 66cc246 in the tests of faults, except to see that the earlier list's items are still there. The deleted `node/test_sharing.py` and `node/test_fed_files.py`.
The tests that moved to `tests/readers`, and those of the client, the lab, the map and the exports. The mutants and the fuzzing.
Most of the new tests that replace none: `model/test_stated.py`, `test_cores.py`, `test_migration.py`, `test_noisy_sensors.py` and `feeder/test_watching.py`.
The adapted copies of the outside bug scripts, the archives, and the product's own code.
