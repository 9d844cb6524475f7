# Where the time goes

## The question

With 300 real craft on 32 cores, do craft compute, queue for a core, await the disk, or wait for each other? Which are last, and why?
That needs 32 cores which do nothing else, so it ran on one borrowed virtual machine: 32 AMD EPYC cores, 64 GiB and one ext4 disk. This is the main job's full size.
The code is 659f60c7, which has the new saving, margins and exposure, and no other speed work.

```sh
python benchmarks/where_time_goes.py --craft 300 --no-maps --world patrol --age 3 --operators 4 --seconds 65 --seed 180002
python benchmarks/where_time_goes.py --craft 300 --no-maps --seconds 90 --seed 180003
python benchmarks/where_time_goes.py --craft 300 --no-maps --world patrol --age 3 --operators 0 --seconds 150 --warm-up 60 --seed 180004 \
    --range-km 5 --loss 0.1 --kbit 300
```

Each ran twice. A cell gives the second run, and then the first in brackets where that differs much. The first runs' sampler was cruder (see below), and the machine had just started.
Every run's counts were exact.

## The table

Sensors send in real time, so a run lasts as long as its traffic. What can be short or long is the way of each batch and each query.

| | Patrols, direct links, 4 operators | Standing, direct links, 20 operators | Patrols on radios, no operator | The limit |
|---|---|---|---|---|
| **How long it took** | | | | |
| Traffic; then until all agree, s | 65; 8.1 | 90; 7.5 | 150; 8.6 (15.1) | The traffic; one batch's way |
| Cores of all craft; of the harness | 16.6 (19.9); 1.4 | 24.5; 2.7 | 8.4; 1.5 | About 4 |
| The busiest channel, kbit/s | | | 62 | 22 |
| **Phases: half of the craft; 90%; the last, s** | | | | |
| The first save | 1.4; 2.7; 60 | 0.9; 2.7; 3.6 | 3.5; 10.5; 143 | 0.015 |
| A typical batch is at | 0.52; 0.67; 1.40 | 14.2; 14.4; 15.1 (32.3; 32.5; 32.8) | 4.2; 5.2; 6.4 | 0.02 direct, 0.1 by radio |
| The slowest 1% of batches are at | 0.67; 0.83; 1.76 | 19.6; 19.7; 20.0 (37) | 7.4; 8.5; 10.6 | The same |
| After the traffic ends, all batches are at | 0.66; 0.77; 0.87 | 16.4; 16.5; 16.7 (32) | 7.1; 8.1; 9.9 (16) | The same |
| **Requests: typical; the slowest 1%, ms** | | | | |
| A save | 24; 84 (46; 382) | 13,700; 19,100 (31,800; 36,200) | 2,470; 5,520 | 15 |
| The part of it before the harness had sent the batch | 1; 7 | **13,600; 19,000** | 1; 33 | 0 |
| A point | 15; 304 (49; 838) | 280; 1,440 (436; 2,080) | | 3 |
| A list | 6; 308 (20; 763) | 263; 1,430 (410; 2,020) | | 1 |
| **A craft that nobody asks** | 295 of them | 279 | 190 | |
| On a core; the part in the kernel | 5.0%; 0.7% | 5.6%; 0.8% | 3.9%; 0.3% | 1.2% |
| Queued for a core; awaiting the disk | 0.4%; 0.5% (5.6%; 2.9%) | 11.6%; 1.7% | 0.0%; 0.2% | |
| Waiting for the next batch, pull or frame | 94% | 81% | 96% | |
| Of its Python: replication; learning; HTTP | 35%; 14%; 13% | 29%; 17%; 22% | 28%; 32%; 10% | |
| Sending and receiving; steps; the disk; the rest | 7%; 5%; 12%; 14% | 6%; 7%; 10%; 10% | 5%; 8%; 5%; 13% | |
| **A craft that is asked** | 5 | 21 | 1, for large answers | |
| On a core; queued for one; awaiting the disk | 35%; 1%; 0.2% (42%; 17%; 1.5%) | 42%; 44%; 0.7% | 56%; 0%; 0% | 3% |
| Fusing and solving, of its Python | 66% | 74% | Not sampled | |
| **Who was last to have a batch** | The five asked craft, for 98% of batches | The 21 asked craft, for 73% | A tenth of the craft, for 59% | |

**How the limits were counted.** They are estimates. A save is one fold and three syncs, which the earlier profile of the interfaces put at 15 ms. With a fan-out of four, news reaches 300 craft in five hops, each of about a millisecond.
By radio it crosses about twelve ranges, and a frame of 200 bytes takes 5 ms at 300 kbit/s. An unread craft's floor of 12 ms a second, the 3 ms of a point and the channel's 22 kbit/s are those of the earlier designs.
The limits of delay and of load cannot both be had: craft pull and broadcast at a slow beat in order to spare the channel.

**How the time was measured.** The kernel's `schedstat` gives the time on a core and in the queue, summed over a craft's threads. The disk's share is that of samples in which a thread was in uninterruptible sleep.
Waiting is what is left. `py-spy` sampled up to eight craft of each kind. All shares are of the warm phase, when 90% of the craft have long been under way.

## Why the last were last

- **On direct links it is more work.** The asked craft are last for nearly every batch, and double its way, from 0.67 s at 90% of the craft to 1.4 s at all. They fuse the whole map for most reads, and announce only what reads reflect.
- **On radios it is not their processor or disk,** which the last craft use no more than the others. They are probably those at the edge, which are most hops away. Their places were not looked up.
- **The last first saves** among patrols are presumably those of craft that left their docks during the run.

## What this says to do

1. **Give an asked craft less to do.** Fusing is two thirds of its work, and causes the whole tail. Among patrols, sampling the watched discs (`stays._in_discs` and its callers) is the largest part, and among standing craft the posterior's Cholesky factors.
2. **Give every craft less to do.** Unasked craft use four times their floor, and fill half of the machine. No function has over 6%, so this needs fewer wakings and messages, and no kernel. Their HTTP is mostly the benchmark's own `/v1/watch` at every craft.
3. **On radios, craft wait for their beat.** A save takes 2.5 s of the 6.4 s, with idle processors. That is coordination, and each second that it gains costs bytes.

## Two wrong guesses

**The saves of 14 to 32 s are not the craft's.** Nearly all of that time passes before the harness sends the batch. Its few processes each drive dozens of sensors, and on a full machine they get no more of it than a craft does.
The earlier figures of 26 to 75 s were probably the same. A third run gave the harness real-time priority. Saves then took 0.54 s, and 0.88 s for the slowest 1%.
But the asked craft were then queued for 96% of the time, and 23% of the queries were dropped. Craft also awaited the disk for 60% of the time, which was not traced: 300 craft share one disk, and the priority may have starved its threads.
So the machine is indeed too small for this load today, and the harness only decides whether saves or queries show it.

**Sampling every running thread blamed the disk and the event loop** for 63% of an unasked craft's time. A thread that has been woken, and is queued, counts as running at the place where it slept.
The script now samples only the thread that holds Python's lock, and takes the kernel's share from the kernel. That leaves out numpy's work without the lock.

## The two commands, beside 0.8.0

Old and new ran in turn, three times each, on a machine of 32 cores that did nothing else. The new code is 5b3d4251. Every run's counts were exact. Times are in milliseconds, in the order of the runs.

`wakemap bench --craft 300 --world patrol --age 3 --operators 4 --seconds 65 --warm-up 30 --no-maps --seed 180002`

| | 90056d54 | 5b3d4251 |
|---|---|---|
| Queries dropped, of 700 | 544, 466, 474 | 0, 0, 0 |
| A point, p50; p99 | Never | 24, 24, 25; 374, 295, 352 |
| A save, p50; p99 | 553, 44, 45; 2,197, 100, 150 | 42, 39, 41; 81, 69, 73 |
| Cores | 24.6, 22.8, 23.0 | 19.0, 17.7, 18.9 |
| The largest craft, MB | 344, 405, 342 | 256, 264, 231 |

`wakemap bench --craft 300 --seconds 90 --seed 180003`

| | 90056d54 | 5b3d4251 |
|---|---|---|
| Queries dropped, of 6,000 | 1,732, 6, 0 | 0, 0, 0 |
| A point, p50; p99 | 9,696, 574, 753; never, 4,911, 6,474 | 602, 288, 416; 4,142, 1,794, 2,395 |
| A save, p50, nearly all of it the harness's lateness | 57,800, 28,100, 26,600 | 39,900, 20,800, 29,200 |
| Cores | 23.6, 24.5, 24.6 | 24.4, 24.3, 24.4 |
| All craft after the check, GB | 30.5 to 32.2 | **34.6 to 34.7** |
| Patterns right; RMSE, m/s | 12 of 12; 0.199 | 12 of 12; 0.198 |

Reads got better in both, and so did cores among patrols. Saves and cores among standing craft are unchanged within their ranges, and that load still fills the machine. A craft that has built its map holds about a tenth more.
The host held up the old code's first run of each, so those are not typical.

## The two commands again, with reads from a cut

They ran in the same way, after [reads came from a cut](reads-from-a-cut.md). Every count was exact. The harness has changed since 0.8.0: it times a save from its submission, and has more processes. So saves are left out here.

| Patrols, with four operators | 90056d54 | 00544f36 |
|---|---|---|
| Queries dropped, of 700 | 481, 468, 476 | 0, 0, 0 |
| A point, p50; p99 | Never | 25, 24, 25; 268, 221, 295 |
| Until a batch is at every craft, p50; p99 | 1,356, 1,335, 1,364; 1,811, 1,807, 1,788 | 849, 846, 855; **3,579, 3,733, 3,876** |
| That p99 in the first 30 s | 9,428, 5,605, 6,173 | **Over the benchmark's limit** |
| Batches refused in the first 30 s | 13, 18, 8 | **63, 83, 60** |
| Cores; the largest craft, MB | 23.6, 22.4, 22.4; 348, 382, 377 | 18.8, 18.2, 19.5; 253, 256, 254 |

| Standing, with twenty operators | 90056d54 | a180019c |
|---|---|---|
| Queries dropped, of 6,000 | 4,880, 0, 0 | 459, 0, 0 |
| A point, p50; p99 | Never, 608, 819; never, 3,706, 6,098 | 3,547, 122, 95; never, 2,958, 2,038 |
| Until a batch is at every craft, p50 | 82,190, 33,132, 31,615 | 5,365, 2,853, 2,406 |
| 10,000 points, p50 | Never, 8,485, 5,745 | Never, **19,411, 11,648** |
| Batches refused in the first 30 s | 28, 0, 0 | **45, 29, 17** |
| The busiest craft sends, kbit/s | 47, 28, 29 | **42, 42, 42** |
| Cores; all craft after the check, GB | 20.9, 24.6, 24.6; 30 to 32 | 25.3, 25.3, 25.2; 34 |
| Patterns right; RMSE, m/s | 12 of 12; 0.199 | 12 of 12; 0.199 |

The host was busy during the first pair of the standing runs. The old code's sensors ran over 30 s late there, so it carried less load, which may explain its fewer bytes and part of the gain in freshness.
The longer tail of freshness among patrols is the cut's price: an asked craft shows a new shape only with its next map. The refusals after a start, and the slower large reads, are untraced.

## The two commands after the work on reads

They ran in turn with 0.8.0, three times each. Every count was exact. Times are in milliseconds, in the order of the runs. The host took some of the machine during the first run of 0.8.0.

| Patrols, with four operators | 90056d54 | fdd38a6e |
|---|---|---|
| Queries dropped, of 700 | 499, 464, 467 | 0, 0, 0 |
| A point, p50; p99 | Never | 10, 11, 10; 35, 36, 40 |
| A list, p50; p99 | Never | 5, 6, 5; 27, 27, 33 |
| Until a batch is at every craft, p99 | 1,800 in each | **2,800, 2,800, 3,200** |
| 10,000 points, p50 | 5,800, 3,800, 3,500 | 1,100, 1,100, 1,200 |
| Batches refused in the first 30 s | 7, 9, 14 | **4, 19, 20** |
| Cores; the largest craft, MB | 23.5, 22.0, 21.5; 393, 365, 370 | 12.3, 12.8, 12.8; 231, 233, 233 |

| Standing, with twenty operators | 90056d54 | fdd38a6e |
|---|---|---|
| Queries dropped, of 6,000 | 42, 0, 0 | 0, 0, 0 |
| A point, p50; p99 | 1,582, 586, 464; 9,962, 3,265, 3,271 | 13, 12, 13; 58, 55, 54 |
| A list, p50; p99 | 1,557, 550, 441; 9,937, 3,222, 3,175 | 6, 6, 6; 22, 24, 23 |
| Until a batch is at every craft, p99 | 45,500, 27,800, 31,000 | 4,300 in each |
| 10,000 points, p50 | 10,300, 4,700, 5,700 | 2,900, 2,700, 2,700 |
| Batches refused in the first 30 s | 0, 0, 1 | **14, 30, 8** |
| Cores; the largest craft, MB | 24.3, 24.6, 24.5; 221, 225, 224 | 19.4, 18.0, 18.3; **237, 240, 240** |
| The busiest craft sends, kbit/s | 26, 33, 32 | **42, 42, 42** |

The old code's sensors ran half a minute late, so it carried less. [At equal load both send the same](an-unread-craft.md). Each commit ran under its own harness, and the new one does its sums after the run, which spares it under a millisecond a query, by estimate.

## Forty operators, three times

The commits ran in turn on 32 idle cores. Times are in milliseconds, in the order of the runs.

`wakemap bench --craft 300 --world patrol --age 3 --operators 40 --seconds 65 --warm-up 30 --no-maps --seed 188910`

| Warm, unless said | 90056d54 | ae488a46 | ae488a46, `--kill 0.1` |
|---|---|---|---|
| Waiting for the host, s | 8; 81; 3 | 17; 9; 14 (with the next column) | |
| Queries dropped, of 7,000 | 6,998; 7,000; 6,999 | 0; 0; 0 | 0; 0; 0 |
| Queries dropped in the first 30 s, of 6,000 | 6,000; 6,000; 5,999 | 0; **58; 148** | **62; 4;** 0 |
| A point, p50 | Never | 12.2; 12.8; 12.3 | 12.6; 12.0; 12.1 |
| A point, p99 | Never | 42.8; 40.7; 41.9 | 41.2; 42.3; 43.9 |
| A list, p50 | Never | 6.0; 6.2; 5.9 | 6.1; 5.9; 5.9 |
| A list, p99 | Never | 25.0; 29.2; 26.1 | 27.1; 28.6; 27.2 |
| A point in the first 30 s, p50 | Never | 17.4; 20.7; 25.8 | 22.5; 18.9; 16.7 |
| A point in the first 30 s, p99 | Never | 8,671; 11,351; never | 11,697; 9,211; 8,040 |
| A point in the 10 s after the kill, p99 | | | 38.5; 41.8; 41.3 |
| A save, p50 | 16,443; 25,220; 13,828 | 40.6; 42.7; 41.2 | 41.7; 39.4; 40.6 |
| A save, p99 | 30,474; 38,691; 22,217 | 89.7; 96.7; 87.8 | 87.8; 87.2; 90.3 |
| 10,000 points (4 asked), p50 | Never | 1,594; 1,701; 1,612 | 1,691; 1,484; 1,755 |
| 10,000 points, p99 | Never | 3,622; 3,785; 3,456 | 3,576; 3,129; 3,037 |
| Freshness, p50 | 17,154; 24,836; 14,842 | 1,161; 1,158; 1,154 | 1,153; 1,147; 1,152 |
| Freshness, p99 | 31,331; 39,446; 23,017 (14; 5; 0 of 2,225 missed) | 2,944; 3,137; 3,026 | 3,162; 2,994; 2,958 |
| Freshness as read, p50 | | 1,656; 1,667; 1,674 | 1,657; 1,647; 1,657 |
| Freshness as read, p99 | | 2,805; 2,993; 2,887 | 2,861; 2,721; 2,816 |
| Cores | 28.5; 27.6; 28.4 | 20.4; 21.0; 20.5 | 19.9; 19.2; 19.5 |
| The largest craft ever, MB | 500; 452; 458 | 252; 251; 248 | 250; 250; 252 |
| All craft after the load, GB (PSS) | 15.8; 16.3; 16.0 | **20.8; 20.6; 20.7** | 19.2; 19.1; 19.1 |
| Batches refused | 55; 12; 1 | 0; 0; 0 | 0; 0; 0 |
| Batches refused in the first 30 s | 85; 52; 32 | **46; 111; 105** (last at 5.1; 8.8; 7.6 s) | 88; 55; 36 |
| Counts exact; exit code | All; 0 | All; 0 | All, on 270 craft; 0 |

Maps were not compared. Saves and freshness are not like for like, since 0.8.0's figures include its harness's lateness. The 359 MB of an earlier run did not recur.

## The two commands at the release

They ran in turn with 0.8.0, three times each, and every count was exact. Times are in milliseconds, and once warm unless a row says otherwise. Only small changes of the fuse, and one of the overlay, followed this commit.

`wakemap bench --craft 300 --seconds 90 --seed 180003`

| | 90056d54 | a17058bd |
|---|---|---|
| Queries dropped, of 6,000 | 0; 3; 0 | 0; 0; 0 |
| Queries dropped in the first 30 s, of 3,000 | 74; 64; 19 | 0; 0; 0 |
| A point, p50 | 947; 1,589; 756 | 12.4; 12.8; 14.0 |
| A point, p99 | 6,662; 8,369; 4,186 | 53.4; 49.2; 60.7 |
| A list, p50 | 915; 1,597; 728 | 6.4; 6.3; 6.6 |
| A list, p99 | 6,663; 8,487; 4,192 | 22.1; 21.8; 30.1 |
| A point in the first 30 s, p99 | Never; never; 10,309 | 2,272; 3,202; 3,392 |
| A save, p50 | 31,997; 33,452; 32,416 | 31.8; 31.8; 34.6 |
| A save, p99 | 36,156; 36,993; 36,734 | 71.2; 68.6; 81.0 |
| The harness's sensors late, p99 | 36,020; 36,845; 36,597 | 4.6; 4.7; 4.5 |
| 10,000 points (6 asked), p50 | 12,101; 7,871; 5,502 | 2,726; 2,625; 2,971 |
| 10,000 points, p99 | 17,155; 13,115; 5,908 | 3,214; 3,018; 3,372 |
| Freshness, p50 | 33,095; 34,506; 33,158 | 1,234; 1,226; 1,251 |
| Freshness, p99 | 37,197; 37,810; 37,518 | 4,138; 3,974; 4,320 |
| Freshness as read, p50 | Never (9,024; 9,417; 8,975 of 16,500 missed) | 1,682; 1,678; 1,722 |
| Freshness as read, p99 | Never | 3,893; 3,805; 4,143 |
| Cores | 24.6; 24.7; 24.6 | 18.5; 18.6; 20.1 |
| The largest craft ever, MB | 225; 224; 224 | **233; 232; 233** |
| All craft after the load, GB | 12.9; 12.9; 12.8 | 12.7; 12.7; 12.7 |
| All craft after the check, GB | 31.8; 32.2; 31.4 | **32.9; 32.8; 32.8** |
| Batches refused | 0; 0; 0 | 0; 0; 0 |
| Batches refused in the first 30 s | 0; 0; 0 | **19; 4; 18** (last at 4.3; 4.0; 5.1 s; all 27,000 saved in the end) |
| Patterns right; ARI; RMSE, m/s; coverage (each run) | 12 of 12; 0.947; 0.199; 0.954 | 12 of 12; 0.947; 0.199; 0.955 |

0.8.0's save and freshness here are nearly all its harness's lateness.

`wakemap bench --craft 300 --world patrol --age 3 --operators 4 --seconds 65 --warm-up 30 --no-maps --seed 180002`

| | 90056d54 | a17058bd |
|---|---|---|
| Queries dropped, of 700 | 487; 468; 478 | 0; 0; 0 |
| Queries dropped in the first 30 s, of 600 | 516; 509; 512 | 0; 0; 0 |
| A point, p50 | Never | 11.8; 11.3; 10.3 |
| A point, p99 | Never | 37.3; 44.4; 30.7 |
| A list, p50 | Never | 6.1; 6.2; 5.3 |
| A list, p99 | Never | 32.0; 25.3; 23.0 |
| A point in the first 30 s, p99 | Never | 3,445; 4,765; 4,091 |
| A save, p50 | 45.4; 42.8; 43.2 | 37.4; 36.9; 34.3 |
| A save, p99 | 94.0; 83.8; 88.2 | 67.5; 66.5; 61.6 |
| The harness's sensors late, p99 | 14.0; 11.2; 12.4 | 4.7; 4.4; 4.5 |
| 10,000 points (4 asked), p50 | 4,094; 3,777; 3,826 | 1,269; 1,313; 1,203 |
| 10,000 points, p99 | 6,879; 6,458; 6,272 | 2,455; 2,333; 2,517 |
| Freshness, p50 | 1,315; 1,362; 1,365 | 1,148; 1,147; 1,148 |
| Freshness, p99 | 1,789; 1,806; 1,831 | **2,083; 2,181; 2,140** |
| Freshness as read, p50 | 3,447; 3,337; 3,371 | 1,185; 1,178; 1,188 |
| Freshness as read, p99 | 4,304; 4,170; 4,364 | 1,902; 1,921; 1,895 |
| Cores | 23.0; 22.3; 22.4 | 13.8; 13.6; 12.7 |
| The largest craft ever, MB | 362; 359; 382 | 225; 224; 223 |
| All craft after the load, GB | 15.5; 15.4; 15.5 | **16.1; 16.1; 16.1** |
| Batches refused | 0; 0; 0 | 0; 0; 0 |
| Batches refused in the first 30 s | 5; 4; 11 | **24; 23; 17** (last at 3.2; 4.8; 3.4 s; 12,951 saved, as in 0.8.0) |
