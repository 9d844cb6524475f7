# Reads from a cut

## The problem, and how we knew

```sh
wakemap bench --craft 300 --world patrol --age 3 --operators 40 --seconds 65 --warm-up 30 --no-maps --seed 180101
```

On 5e31211c and 32 cores, that missed 5,574 of 7,000 queries in its warm phase. A save read 4 s at the median, and the craft used 25.8 cores. Its last minute overlapped with light other work.
[The profile](where-the-time-goes.md) showed why. A read must reflect the craft's own batches and every event that it has sent, so a watched craft fused the whole map for nearly every read.
About 200 steps reach a craft each second, and ten of them change a shape. A fuse then takes 0.2 to 0.3 s, and an operator asks five times a second.

## The design

A step either only counts, or is a review, which changes a body's *shape*. The map is a function of the shapes.

1. Replies, the status, tokens and events all show one *cut* of the replica (`node/reading/cut.py`).
2. While the map is being read, the cut is pinned to one map. A step that only counts enters it at once, with no fuse.
3. Another craft's new shape is held. A second thread fuses and solves the next map, and the cut then moves on to it. A held craft stays held even if its shape comes back, or that map would take its count backwards.
4. **When every read must reflect more than the cut has, the map is given up.** That is so after the craft's own review, a discard, a recovery, or a call that it has vouched for.
   The cut is then the replica, so the status and events never wait. A read of the map waits for a fuse that began after it came.
5. A token that the cut lacks hastens the next map, and keeps no other read waiting. After two seconds the map is given up.
6. No step is held for over ten seconds. Then, too, the map is given up.
7. Fuses run in the background only while reads come less than four seconds apart. They aim at a tenth of the time, rest from 0.5 to 2.5 s, and never take over half of a core (`pacing.py`). A fuser's first fuse is not charged.

An answer is always a snapshot, no older than the read, with the map of that snapshot's shapes. That rests on rule 4 alone, and all timing is for speed.
The [waiting events](waiting-events.md) and the fusing ahead are gone. A craft that adopts ids fuses the replica itself, and pins nothing.

Rule 4 differs from [the plan](reads-from-a-sheet.md), in which the cut stayed behind until the next map. There the status and events would wait for a fuse, and a file's stream of reviews needs a rule against overtaking every fuse.

## What each change gains

Four real craft held the summaries of those 300 patrols. One was offered the other 296 craft's recorded steps in real time, and spread them. Another saved a batch a second, was watched, and was asked five times a second.
They had four cores of a machine that was full, so times are long by up to half. Each row is a single run of 200 to 400 queries, whose p99 is nearly the worst. Times are in milliseconds.

| | Point p50; p90; p99 | List p50; p90; p99 | Save p50 | Cores | A batch is in an answer, p50; p99 | Peak MB |
|---|---|---|---|---|---|---|
| Before, two runs | 22, 24; 265, 295; 298, 366 | 7, 10; 255, 281; 389, 446 | 42, 50 | 0.42, 0.45 | 930; 1,250 | 219, 223 |
| The cut alone, two runs | 19; 34, 41; 388 | 11; 17, 24; 211 | 33, 35 | 0.29, 0.30 | 680; 2,500, 3,200 | 264 |
| With the cheaper discs and one heap | 19; 34; 369 | 8; 15; 202 | 30 | 0.26 | 680; 2,300 | 241 |
| With own reviews held back, too | 18; 33; 52 | 8; 15; 28 | 31 | 0.25 | 680; 3,100 | 238 |

| Change | Its gain by itself |
|---|---|
| `_in_discs` first drops the pairs beyond a stay's largest ring, and takes the axes only of stays that are asked about | The first exposure: 2.9 to 1.1 s. That of three seconds' reviews: 269 to 194 ms. A point: 10 to 8.5 ms. Answers are equal to the last bit |
| One heap for all threads, with flow lines that cover their cells in blocks | An open map page at 300 standing craft: 356 MB to between 252 and 258. Before the cut it was 276. The two were not measured apart |
| Smaller blocks of pairs | No memory, and up to a fifth slower. Not taken |
| Ten seconds as the longest hold, and rests by processor time | See [the first timing](#the-first-timing-among-300-real-craft) |

## The first timing among 300 real craft

The cut alone (6af833c9) ran in turn with 5e31211c, three times each, on 32 idle cores. These are of the warm phase.

| | 5e31211c | The cut alone |
|---|---|---|
| Queries missed, of 7,000 | 6,132, 5,784, 5,511 | 476, 1,179, 672 |
| A query from when it was sent, p50, ms | 1,608, 1,177, 893 | 140, 168, 153 |
| A batch is in every craft's events, p50, s | 19.8, 7.4, 7.3 | **24.0, 26.9, 23.7** |
| Cores | 26.1, 27.1, 27.1 | 24.8, 24.7, 25.0 |
| The largest craft, MB | 249, 254, 254 | **315, 316, 312** |

**Pacing by the clock was a mistake.** A craft then rested three times as long as its last fuse had taken, on the guess that a busy machine is helped by longer rests.
But a fuse costs about 6 ms for each changed stream, so a rest only makes the next one longer. Forty first fuses at once take many seconds each, and the second fuse then has nearly every stream to do again.
Some batches of the first seconds were told only as the run ended, which fits a fuse of 15 s and a rest of 45. That was not traced. Rules 6 and 7 are the remedy.

**The 150 ms were not explained.** We guessed that three threads hand Python's lock to and fro, and that each hand-over waits for a core. With eight busy processes beside the four craft, a query took 34 ms, and no thread woke over 270 times a second. So that guess is unconfirmed.
The other suspect is the benchmark: one process asked for all 40 operators, and 40 queries of 3.75 ms each are 150 ms. It now has a process for every five.

## The second timing

The same command ran again on an idle machine of 32 cores, in turn, after the trail was bounded and the first fuse made cheaper. Times are in milliseconds, in the order of the runs. Every count was exact. The host was busy during the first pair.

| | 5e31211c | 40eaeaf9 |
|---|---|---|
| Queries dropped, of 7,000 | 6,088; 6,082; 6,098 | 3,732; 2,613; 520 |
| A point's p50, from when it was due | Never | Never; 9,519; 3,918 |
| A read without its wait in the operator's line: p50 | 1,573; 1,567; 1,666 | 70; 58; 73 |
| Its p99 | 3,419; 3,471; 3,303 | **7,850; 6,000; 4,083** |
| Until a batch is at every craft, p50 | 20,835; 19,643; 17,834 | 5,554; 2,044; 2,322 |
| Batches refused: warm; in the first 30 s | 0, 0, 4; 29, 7, 12 | **92, 9, 20; 369, 400, 184** |
| Cores; all memory, GB | 26.6 to 26.8; 16 to 18 | 26.1 to 26.6; **21** |

**The fault is not mended.** From 7 to 53% of the queries are still dropped, for 87%, and more batches are refused. The machine is full in both.
The harness changed too: its operators now have eight processes, and so take more of the machine. Saves took 0.3 to 0.5 s, but that figure now leaves out the harness's lateness, and cannot be set beside the old one.

A typical read is now cheap, and the tail is what fills each operator's line. That tail is probably the fuse that a craft's own review forces, on a craft that gets a quarter of a core. The unread craft, which take over half of the machine, have not been touched.

## What a fuse still costs

[A later entry](what-a-fuse-costs.md) has what was done about it. Of 400 ms under the profiler, for three seconds' reviews:

| Part | ms |
|---|---|
| For each changed stream: its pixels, its own cells' probes, and decoding | 77, 40, 50 |
| The join and the names | 47 |
| The lives of patterns, and the list | 58 |
| The fields | 40 |
| All streams at the rims | 23 |
| Adding all streams' pixels up | About 12 |

**The fleet's exposure is not kept as a running sum of integers,** as was planned. Each stream already keeps its own pixels, and only a changed stream samples again. Adding them up in the order of their names is pure, and takes 3% of a fuse.
A running sum would save that, and round every answer anew, since the faded sums move with each tile's time.

| Weighed, and not built | Why not |
|---|---|
| A kernel for the discs | At most a quarter of a fuse |
| Keep each stay's pixels, and sample only the stays that changed | About 30 MB |
| Keep the sum of each stream's older stays | About a tenth of a fuse, for 8 MB and other rounding |
| The fuse in short steps, in the thread that answers | It needs steps inside the model's loops, for a suspicion that was not confirmed |

## A craft's own review

One of a craft's batches in twenty is a review, and reads then wait for a fuse. That is the p99. The prototype's remedy was built again: that batch only counts, the next map is fused with the review, and a later batch carries it.
It gains the last row of the first table. It stayed [a patch](patches/own-reviews-held-back.patch) at first, because it makes what a craft publishes depend on who reads it, and no query was dropped without it among these four.
[It is now in the product](own-reviews-wait-for-their-map.md), and [later work](what-a-read-costs.md) changed the pacing and the figures below.

## Readers and the sensor

A craft refuses batches once its event loop runs 0.15 s late, and reads made it late in three ways.

| Cause | Change |
|---|---|
| A crowd's requests were all decoded and answered in one turn of the loop, and only then counted | One read goes on in each turn, the kinds of call take turns, and the 65th of a kind is refused before its body is decoded (`room.py`) |
| Each open page had the fleet described anew, which took 20 ms, and over 100 among patrols | Callers that share a snapshot share a description, for fifty times its cost and up to 2 s. What it reads of a shape is kept |
| Each page had the list described and the flow lines drawn anew | They are made once for a map |

Twenty pages polled one craft of 300 that stand, on a fifth of a core, for a minute. With the cut, the turns and the shared description, 28 calls of its sensor were refused, and a save took 1.7 s at the median.
With the kept shapes, one heap and the cheaper discs too, none was refused, and a save took 0.43 s. Under 700 callers who asked for 10,000 points each, the slowest save fell from 1.8 s to 0.8, on an overloaded machine. The slowest 429 took 4 s before, and 5 s now.

**Those figures are of a wider sharing, which was wrong.** A description was shared across snapshots, on the guess that no token could come from another craft within its short life.
`tests/map/test_sensors.py` did just that, and got a sector from before its token under a newer version. Now each snapshot is described anew. The twenty pages then had no call refused either, and a save took 0.50 s.
But where an open event stream makes a snapshot for each read, each page costs a description again.

A limit by the loop's lateness was weighed, and not built. It would refuse a lone reader on a machine that others fill.
The fusing thread has no lower priority, since it would then keep Python's lock while it waits for a core. So a save is about twice as slow during a fuse, and only the bounded share protects it.

**A fifth of a core still cannot serve five reads a second among 300 patrols.** On the full machine, 174 of 175 points were missed, 155 before, and 103 with own reviews held back. Its sensor saved in 0.35 s.
Saves and gossip, the answers, and the reviews' samples each need, by estimate, about a third of that share, before any fuse's fixed part.

## The benchmark

A save now runs from when the harness submitted its batch. Its sensors had been up to 18 s late, which was reported as the craft's time. They also summed rows for the check while they were timed, and now do that afterwards.

`--core-share` now charges each process's processor clock. A copy of the old brake was once seen to allow twice its share. We could not repeat that: it gave busy processes 0.17 to 0.19 for 0.2, and the new one gives 0.200.

## How it is tested

`tests/node/test_cut.py` stops a stand-in fuser at chosen moments, and counts fuses. `tests/model/test_fuse_work.py` counts the stays that a fuse and a point sample, and reads a real map while the next is fused.
`tests/node/test_replies_under_faults.py` holds real craft's replies against fresh fuses of their versions, through a kill, a pause and a partition.
It caught two mutants: one let a new shape into the cut without its map, and one let a token in at once.
