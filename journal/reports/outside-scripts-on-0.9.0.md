# The outside scripts on 0.9.0

An independent model ran all 375 cases of the bug scripts that outside testers wrote. The group `reads` ran on eb1a0fae, and the others on 33d21218, nine at a time on six cores of a busy machine.
**No case showed a saved batch lost or doubled. One showed a wrong answer, which is fixed. Two fail, as they did on 0.8.0, and are known issues.**
The 97 cases of `double`, `wrong`, `answers` and `count` ran again on a37fb7bc, after further changes of the model, and all passed.

| Group | Cases | Passed as is | Passed adapted | Failed |
|---|---|---|---|---|
| `double` | 13 | 13 | | |
| `wrong` | 4 | 4 | | |
| `answers` | 19 | 19 | | |
| `count` | 61 | 60 | | 1, since fixed |
| `saved` | 22 | 17 | 5 | |
| `keep` | 31 | 29 | 1 | 1 |
| `rows` | 71 | 71 | | |
| `feed` | 42 | 42 | | |
| `admin` | 24 | 23 | 1 | |
| `agree` | 16 | 16 | | |
| `faults` | 15 | 15 | | |
| `found` | 4 | 4 | | |
| `heal` | 4 | 3 | 1 | |
| `serve` | 17 | 16 | 1 | |
| `stuck` | 22 | 22 | | |
| `waits` | 3 | 2 | | 1 |
| `slow`, `timed` | 4 | 4 | | |
| `reads` | 3 | 3 | | |
| All | 375 | 363 | 9 | 3 |

## The failures

| Script | Why | Test |
|---|---|---|
| `second_file_of_a_week_closes_its_routes` | [A busy spell that was over closed a thin lane](../bugs/a-busy-spell-closed-a-thin-lane.md), in three runs of nine. With the fix it passed five of five, and two kept fleets that had shown it read rightly | `model/test_busy_spells.py` |
| `added_craft_never_keep` | The known issue "Two craft save nothing, though added craft run beside them" | `replication/test_open_bugs.py` |
| `lost_disk_awaits_sunk_craft` | The known issue "Reads wait for a craft that is off". A plain `retire` no longer ends that wait, as the changelog says | `replication/test_open_bugs.py` |

## The adaptations

[One patch](../patches/adapted-bug-scripts.patch) has them all. No second reader has checked the last four.

| Script | What changed |
|---|---|
| `full_keeper_blocks_anothers_reads` | As for 0.8.0, its craft dies before a relay passes the save on. |
| `restore_of_mixed_ages_doubles`, four cases | A retired craft is now awaited until it has handed over, so the script starts it. A fifth case, with `--stolen`, is added and passes. |
| `unit_kills_craft_at_first_batch` | The unit has moved from `deploy/` into the package. |
| `exports_trip_their_readers polars` | The new column `margin_cause` is text by design. |
| `direct_link_escapes_duty` | It passed for nothing, since a craft with `--duty` and no `--radio-kbit` now refuses to start. It gives that option, and requires that the radio has sent. |
| `discard_misses_queued_batches_of_feed` | Its set-up wanted rows counted within 6 s on radios of 64 kbit/s, and now waits up to 30 s more. Its verdict is unchanged. **The first rows took 7 to 10 s in six runs, where one run of 0.8.0 had 674 within 6 s.** That is untraced, and does not show on direct links. |

## What a pass does not show

- The eleven cases that are races passed five times each on 24d54521.
- Two cases of `reads` passed narrowly, in one run each. An open page took a craft to 247 MB, for a limit of 256, and earlier runs reached 268. Short boots added 3.2 s of replay, for a limit of 3.5.
- Scripts in which two feeders hear the same AIS allow each report to count at both, and require that `vessels` stays right. After outages some counted every report twice, as [the manual allows](../../docs/feeding.md#craft-that-hear-the-same-ais).
- Some scripts of bad input pass by a refusal, which they allow.
- The controls were not run, nor the two scripts that are not among the cases. `python_315` ran on Python 3.11, with the signature of 3.15's `sqlite3.connect`.
