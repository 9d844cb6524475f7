# The last check of 0.8.0

The aim was to run every check on one commit, after the last fix. That was not met. Commit db0b82ae has the final code; only tests and text changed after it.
Replication has not changed since cc453ea0. The model's reader, the feeder and `discard` had small fixes after 3e336cfb.

| Check | Commit | Result |
|---|---|---|
| The whole of `.ci/run` | df8bb7a7 | **One test failed in CI,** by [a real bug of the listing](bugs/a-glimpse-unlisted-a-young-lane.md). In a fresh clone it passed |
| The same, in a fresh clone | 02337357 | It passed, in 36 minutes. That commit lacks only a bound on the memory of reading rims |
| All 355 outside scripts of earlier bugs | 3b49ca0c, 3d3559df and 3e336cfb | **Three fail** at each, as below |
| The 221 of them on feeding, counting, answers and commands | 58200fe8 | All passed |
| Their eleven races, five times | 3d3559df | All passed |
| 2,000 fresh storms | cc453ea0 and 3b49ca0c | **[Nine fail](fresh-storms.md)** |
| Every kind of world, on fresh seeds | 58200fe8 | 78 of 87 standing ones are exact, [as in 0.7.0](counting-however-observed.md#the-latest-scores). Velocities err 0.136 m/s, for 0.135 |
| [Another independent check of records](reports/the-core-with-clients-cut-off.md), on small fleets | df8bb7a7 | No loss, no double, and no read that went back. **Two wrong numbers of vessels** |
| [An independent check of clients' records](reports/the-core-among-300-craft.md), with three runs of 300 craft | 3b49ca0c | No loss, no double, and no read that went back. **Two wrong numbers of vessels.** The machine bore only 80 batches a second, and was too busy to settle the promises of time |
| Fleets and ledgers of every format | 3e336cfb | `tests/released` opens them whole |
| [An upgrade from 0.7.0 under load](reports/the-readme-and-a-hurried-operator.md) | 3b49ca0c and cc700a8e | Exact |
| The README's two commands on two cores | 3b49ca0c | Both passed. `make test` took 30 minutes, where the manual had said under ten |
| The main job from a wheel, and from a git URL | 3b49ca0c | Exact |
| [Old and new, timed in turn](what-the-fixes-cost.md), three times each | 3b49ca0c for 300 craft; a draft for the main job | 300 craft agree within 27 s after a partition or a power cut |

| Outside script that fails | Why | Our expected failure |
|---|---|---|
| `added_craft_never_keep` | Two founders beside added craft save nothing | `replication/test_open_bugs.py` |
| `lost_disk_awaits_sunk_craft` | K60: a lost disk awaits a craft that is off | `replication/test_open_bugs.py` |
| `full_keeper_blocks_anothers_reads` | Its set-up no longer reaches its trigger. [An adapted copy](patches/adapted-bug-scripts.patch) passes | |

**Not run:** the outside scripts' controls; timings of `feed`; New York's scores since the last changes of the feeder; and `--duty` among 300 real craft more than once on a late draft.

## What it taught

Every tester still found a new bug, and most finds were wrong numbers of vessels. None found a saved batch lost or doubled, but one found rows that a feeder lost or doubled on their way.
A test that fails now and then may show a real bug. Keeping the disks of a failed run, and folding its batches again, found one in minutes.
Four first fixes each caused a new bug, which only their independent testers saw.
Most fixes of such numbers moved an error to a rarer input, which the next tester then found. They share a cause: a reader divides vessel time by watched time that it has to infer near edges, from outlines that are rounded and that move.
We think that a cell which carried its own watched time would end that family, at a cost in radio bytes. That was not tried.
