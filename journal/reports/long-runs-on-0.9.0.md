# Long runs on 0.9.0

All ran once, at 33d21218, on a busy machine. None found a loss, a double or a hidden batch. [Three hundred patrols beside 0.8.0](../three-hundred-real-craft.md#day-old-patrols-beside-080) are in their own entry.

## 2,000 fresh storms

Seeds 240000 to 241999 ran in hundreds, and every fourth hundred, from 240100, had `--stations 2`. They saved 1,086,491 calls through 9,957 bad disks.
In 52 a token got a 410, 93 ended with rows off the map, and in 275 the checker allowed a read under [the one exception](../../docs/promises.md#the-one-exception). None used an excuse for a lost page.

**Three failed, all by one kind of wait.** A craft with a single link does not save its backlog within a lull's 30 s. A failure ends a storm, so each ran again with a longer lull, and then kept every other promise.

| Storm | Links | The craft's only neighbour | The lull needs, s |
|---|---|---|---|
| 240524 | Radios | A craft | 33 |
| 241752 | Radios | A station | 83 |
| 241758 | Direct | A station | 42 |

All three are among the 500 storms with stations. The known issues had only repeated calls through a slow radio, and these calls are not repeats, so this is a new row.
Storm 241758 shrinks to eight steps with no bad disk, and then needs 37 s. With craft in place of its stations, it needs 3.3 s. The cause is not traced. That plan is an expected failure in `test_open_bugs.py`.

## The token without a 410

The known issues said that an old token gets neither an answer nor a 410 while a retired craft has yet to hand over. **That was a wrong reading.**
Storm 227231's plan was replayed under 119 other seeds of the network, and four failed in the same words. In the two that we followed, and in the original at 276e2fbc, the 410 comes after 36 to 38 s, [as designed](../saying-what-is-gone.md#a-token-whose-batches-are-gone).
The shrunk plan has nine bad disks, and no retirement.

Its reader has a sensor's receipt as its token. That names batch 35 of a stream, and every craft has only 31, so the 410 is right. But the storm takes a receipt to stand for its own batch alone, which is counted. It therefore allows 30 s, and no 410.
So the fault seems to be in `Storm._check_tokens`. The check is unchanged, and the plan is an expected failure.

## A year with a sunk craft

`python benchmarks/years.py boots --days 365 --seed 188901` ran to its end, in an hour of one core. Versions and tokens kept their seven entries, and ledgers and checkpoints stayed under 8 kB.

| Day | 36 | 108 | 180 | 288 | 365 |
|---|---|---|---|---|---|
| The core's memory, MB | 1.0 | 2.2 | 3.8 | 4.9 | 7.1 |
| Partial sums that await the sunk craft | 5,158 | 15,456 | 25,772 | 41,236 | 52,270 |

That is far below 200 MB, but **it does not level off**. It is also replication alone, with six craft and a toy model. For a whole craft, 140 to 165 MB after a year is still [an estimate from 29 days](../lost-cards.md).

## The main job

`benchmarks/main_job.py` with `--seed 188902` gave 16 real craft the New York week and two live sensors, through kills, a partition, a lost disk and a discard. Every check held.
All counted exactly the 170,076 rows that were sent, agreed 0.4 s after the last save, and gave the same answers. They listed 46 patterns, and 77,746 rows were in `other`. The job checks only that those add up.

## Python 3.15

On Python 3.15.1, `CI=true pytest tests/feeder tests/readers` passed 1,530 tests, skipped 97 and failed three. Those three stop a feeder with SIGINT, and the run had inherited an ignored SIGINT from the shell that detached it. In the foreground they pass.
`test_pipes_again.py` adds a bare number to a `datetime64`, which that NumPy warns will become an error.
