# What a craft costs that nobody asks

## The problem, and how we knew

300 craft on direct links filled 32 cores before anybody asked anything, and so queries were dropped ([the profile](where-the-time-goes.md)).
Such a craft took about 65 ms of a core each second. The target was 35, and an earlier estimate of the floor was 12.

**The target was missed.** A craft that is watched, as all are in `wakemap bench`, now takes a fifth less. One that is not even watched has gained only a few milliseconds.

## Method

From 26 to 44 real craft held the summaries of 300 patrols, three hours old. Each saved a batch a second. Four more were offered the recorded steps of the patrols that did not run, so every craft got about 200 steps a second.
Their rings held only running craft. Each was watched for a third of the streams, as the benchmark does.
`benchmarks/asked_craft.py` is the same with four craft, and prints the time of one that nobody reads.

The machine was shared, and the same code took from 47 to 69 ms as its load changed. So the two sides of each comparison ran at once, on the same seven cores. Their difference is good to about 1.5 ms.
The kernel gave each thread's time, and the processor clock was read around forty functions.

## Where the time goes

These are milliseconds in each second, from runs on a half-loaded machine. Work that parts share, such as sending, is divided by their wakings. The floors are estimates for this design in Python.

| Part | How often | Before | Now | Floor | What sets the floor |
|---|---|---|---|---|---|
| The head's fold | 1 | 6.8 | 6.8 | 2 | About 2,900 calls of functions, where a fold once took 1.2 ms |
| The piece's fold | 1 | 5.4 | 5.4 | 0 | A craft's first boot needs none |
| The hint, publishing, the tallies, and the HTTP call | 1 | 3.5 | 4 | 1.5 | Reading 300 headers, and 165 rows of JSON |
| A save's commits: two of its own, and three as a keeper | 5 | 6 | 5.5 | 2 | Six syncs |
| A save's messages and answers | 14 wakings | 7 | 6.5 | 2 | 0.15 ms for a waking with one datagram |
| Pulling, and serving pulls | 26 wakings | 15 | 13.5 | 4 | The same |
| Applying others' steps | 200 | 3.4 | 2.5 | 1 | The kernel copies a body of 11 kB for each |
| Events, and their commits | 10; now 2.5 | 19 | 5.5 | 0 | Nobody need watch |
| Chores and timers | 7; now 5 | 3 | 2.5 | 0.5 | |
| The join, to adopt ids | Each 600 s | 0.6 | 0.6 | 0 | It solves no field |
| Checkpoints of the replica | Each 5 min | 0.2 | 0.2 | 0.2 | 40 ms each |
| Python's collector | | 0.25 | 0.2 | 0 | |
| **In all** | | **70** | **53** | **13** | |

**Our first guess was wrong.** We expected the fleet's 200 steps to be the cost, and planned to apply and store them in bulk. They are a twentieth of it, and decoding them is a fiftieth.
A fleet of 60 real patrols, with 35 steps a second, took 41 ms a craft. The cost is by the waking and by the commit, and nearly the same in any fleet.

**The benchmark's own watch was the largest part.** An event may show only what a boot from this disk would know. So each pull's news made an event, and each event a commit, with a sync and a new canary.

## What each change gains

| Change | Its gain by itself, ms | Its cost |
|---|---|---|
| One event in each 0.4 s. All of a craft's callers share the periods, and so the commits | 72.8 to 60.7 | An event comes up to 0.4 s later, or 0.55 s if no other news follows. Answers are as fresh as before |
| Less in each waking: no search for a fold unless a caller waits, no review of unchanged links, no paths built for a commit, and fewer calls for a step | 61.2 to 57.6 | A calm craft notices a new bridge up to 0.8 s later |
| A reading is counted on from the last, and the roster is awaited and not polled | 47.6 to 46.7 | One older body for each craft that has been read, about 3 MB |
| All of them, with the tallies that came meanwhile, in three pairs of runs | 69.3 to 55.6; 79.9 to 61.3; 86.4 to 68.8 | A batch is in every craft's events, p50: 0.43 to 0.71 s among these 26 |
| The same, but with nobody watching | 55.7 to 55.1 | |

A later profile of the two folds was as flat. Five small changes took off 4.1% of their instructions, which is about 0.5 ms a second. They spare a call of `np.diff`, `np.isin` or `np.roll`, a join of records with none, and lists of tuples.
Bodies and learners' states stayed the same to the bit, over 8,258 batches of 32 worlds. Calling `lgamma` from a list gained nothing. The piece's fold cannot go without changing the piece's bytes, so it stays.

## What was tried, and not taken

| Option | Gain, ms | Why not |
|---|---|---|
| Pull 7 times a second among 300, and not 9 | 54.4 to 52.8 | In the simulation of 300 craft, a batch reaches all in 1.21 s for 0.97 (p99). With an event's wait, that leaves little of the 1.8 s that are allowed |
| With that, pull when a message has woken the craft anyway | 47.9 to 47.5 | It saves three wakings a second, but the code that runs is the same. Both are [one patch](patches/pulls-that-ride-on-wakings.patch) |
| Huge pages for Python's heap, by `MADV_COLLAPSE` | 59.5 to 56.4 | Craft that were forked from one process no longer share their imports: 42 MB of their own became 67 |
| Tune the fold | At most 1.5 | Its dearest line takes 1.9% of it. It takes 5 to 6 ms even in a loop, so cold caches are not the cause either |

| Weighed, and not built | Gain, by estimate | Why not |
|---|---|---|
| The piece takes its tracks, weights and seats from the head's learner | 3 | This is the best lead. The head's atoms also hold rows of earlier boots and of guests, so the piece needs its own paths to move. Mends would change, and need scoring |
| No new canary for a commit that holds only heard steps | 0.5 to 1 | A copy from the craft's last second could then pass for its folder, and take an answer back |
| Events wait for a commit that a save makes anyway | 1.4 | It helps only watched craft, and lengthens those saves |
| Ask the third keeper only if another is slow | 4 | A saved batch would be on fewer disks |

A new canary costs from 0.06 to 0.45 ms here. This disk is ext4 without a journal, which passes over every inode that was freed in the last seconds, so the cost follows what other programs delete.

## The first seconds

Among 300 patrols, 60 to 83 batches were refused in the first 30 s, where 0.8.0 refused 8 to 18.
In its first five seconds a craft takes 105 ms a second, and most of that comes in the first two. So 300 craft that all begin together ask for more than the machine has.
We first suspected the asked craft, since the refusals were about ten for each operator. But with 44 craft on three cores, craft of every kind refused alike, from 1.8 s on. On four cores none did.

| In the first seconds | ms | Now |
|---|---|---|
| A commit for each event of each watch, while the benchmark has several open at once | Not measured apart | They share one in each period |
| The checkpoint that a first read waits for | 50 | The same |
| The first folds of the piece's learner, which sweeps often while it is young | 30 more than later | The same |
| Every craft's new boot: its link, and its name in each vector | 35 | The same |
| A watch of named streams took a reading of every craft as it began | 10 | Only of those that it names |
| The first fold restored the learner again, if its log had no batch | 15 | The boot's own restoring is kept |

**The refusals are not mended.** With the shared events and the kept restoring, 300 patrols with forty operators still refused 103 batches in their first 30 s, on 25 cores. Earlier runs of that command had refused 184 to 400.
Once warm, they took 21.3 cores for 26.5, of which about 14 were the unread craft's. That was one pair of runs on a quiet host, and the reads had also become cheaper.

Why 0.8.0 refused fewer was not shown. Its benchmark had fewer processes, whose sensors ran late on a full machine, and so spread the start out.

## The bytes of standing craft

The busiest of 300 standing craft sent 42 kbit/s, where 0.8.0 sent 29. **The craft do not send more for the same load.** The steps of twelve streams over 90 s are of the same size in both releases, 17 kbit/s for the fleet once it is warm.
Sixteen real craft with cores to spare sent 16.0 kbit/s at the median, and 16.3 under 0.8.0. Their busiest sent 19.8, for 17.9.
The other craft's steps bring that to about 33 and 40. In the runs of 0.8.0 the sensors were over 30 s late, and so had sent only a part of their batches.

## Short boots

A learner's checkpoint comes early once its log would take 3 s to fold again. That time began at zero in each boot, so eleven short boots piled up a log of 7.5 s.
A boot now counts the time that its own replay takes. The last of those boots then took 0.7 s. A batch that cuts in goes on from where the replay is, where it used to begin again.

## Memory

| Of an unread craft among 300 patrols | MB |
|---|---|
| The libraries' files, which all craft of a machine share | 29 |
| What importing allocates, which forked craft share in part | 46 |
| Live objects: 300 bodies, two learners, the ledger's records and the logs of steps | 12 |
| Freed, but kept for reuse | 2 to 12 |

A craft now hands the last back after each checkpoint. The rest is mostly numpy, aiohttp and Python itself.
