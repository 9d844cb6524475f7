# A thousand craft, on several machines

## The question

1,000 real craft [last ran](separate-machines.md#1000-craft-with-events-that-wait) several releases ago. Saving, storage and reads have been rewritten since.
300 standing craft with 20 operators take 18 of one machine's 32 cores, so 1,000 with 40 should take about 100. One machine cannot answer these:

1. Among 1,000 craft with full sensors and 200 queries a second, is a point's p99 within 80 ms, and is a batch in every answer within 8 s?
2. Do the promises hold at that size when whole machines lose power, and so lose what was not synced? `kill -9` keeps the page cache.
3. A destroyed machine takes dozens of disks at once, and a batch is saved on three. Can all three be on it?
4. Does a partition of ten minutes heal under load?

The plan is 25 machines of eight cores with 40 craft each, and two more for the clients, for under an hour. That leaves room for machines that are half as fast as ours.

## The answers

1. **No, by far.** A new fleet dropped 3% of its queries, and one that had run for an hour dropped three quarters.
2. No count was wrong, no saved batch was lost, and no read went backwards. But one machine's power cut [stopped its craft for as long as we watched](a-crowd-round-a-slow-craft.md), which is mended.
3. No. Craft that reach only their own machine refuse batches, and say why.
4. Yes, in about 45 s, with the load going on.

## The set-up

`benchmarks/many_machines.py` made one fleet on 200 by 27 km, with TLS, and with neighbouring craft on one machine. Each sensor sent 200 rows a second of the world `fields12`, with seed 188671.
All runs used that fleet, one after another, for 70 minutes and 255 core-hours. Each run restarted the world with new track ids.

The virtual machines had AMD EPYC cores, whose speeds differed threefold in a short loop. Their hosts often took a tenth to a third of a machine's time, and at times half.
The network was a tunnel on the same cores, with packets of up to 60,000 bytes and no shaping. Each figure is one run, and **no timing here is that of quiet machines**.
The first two benchmarks ran 33d21218. The mend came in during the first record of faults, with its first threshold.

## Reads and saves

There were 40 operators, and each asked five times a second. A query that is not answered within 10 s of when it was sent, or that waits 10 s for its turn, is dropped.
A *miss* is a percentile that falls among dropped queries, or among batches that were refused or never seen to arrive. These are the warm phases, of 50 to 90 s.

| | Target | New | 8 minutes old | An hour old, uneven | An hour old |
|---|---|---|---|---|---|
| Operators at a craft | | 1 | 1 | 2 to 12, at 11 craft | 1 |
| Queries dropped | 0 | **2.9%** | **7.3%** | **68%** | **77%** |
| A point, p50; p99, ms | p99 80 | 24; **miss** | 28; **miss** | **miss; miss** | **miss; miss** |
| A query without its wait for the one before, p50; p99, ms | | 18; 406 | 20; 743 | 56; miss | 40; miss |
| A batch is in every operator's answer, p50; p99, s | p99 8 | 12; **miss** | **miss; miss** | 43; **miss** | **never** |
| A batch is at nine craft in ten, p50; p90, s | | not kept | 1.7; 2.1 | 2.1; 3.8 | 2.2; 2.9 |
| A save, p50; p99, ms | | 83; 711 | 63; 10,730 | 104; 45,179 | 170; 6,031 |
| Batches refused at least once | | 0.08% | 1.8% | 6.8% | 4.3% |
| Cores of the fleet; of its busiest craft | | 91; 0.58 | 109; 0.63 | 139; 0.88 | 148; 0.86 |
| The largest craft, MB | | 512 | 652 | 1,110 | 1,148 |
| The median craft, MB, sampled about then | | 144 | 172 to 195 | not sampled | 300, on one machine |
| Exact counts and one digest at all craft | | Yes | **No**: six craft stayed behind | Yes | Yes |

In the first run the clients' machine was full for the last 30 s, and sent up to 8 s late. Its comparison of maps was stopped, since it asks 32 neighbours at a time, and those shared a machine.
The last run switched its sensors on over 20 s, and the others all at once. Queries of 10,000 points mostly took over 20 s, or failed.
Agreement was seen 36 to 45 s after the last save. That is only an upper bound, since the clients' machine was summing the rows meanwhile.
By the last two runs every craft had booted at least twice, and 120 had lost their disks. We cannot say how much of the decline is from age, from those boots, or from the restarts of the world.

**The next bottleneck is the fuse at a craft that is read.** It took 62% of such a craft's samples in the second run, and 52% in the last.
Within it, grouping took 46% and then 62%, and `_mended` rose from 12 to 38%. Exposure took 18 and then 28%. The slowest of 40 such craft sets the time until a batch is in every answer.
The first read of a map took 1.6 s on a quiet machine, and often over 5 s under load. Second comes the unread craft, which by subtraction takes 70 to 130 ms a second.

## Faults

`many_machines.py faults` kept the full sensor load, with the roaming readers of `wakemap chaos`, and its checker judged each record.

| Record | Faults | Batches saved | Answers | Verdict |
|---|---|---|---|---|
| First | It began with one machine's craft stuck. A power cut of all 25 machines, which brought the mend in, and then of one. One machine destroyed and replaced. Another cut off for 35 s, destroyed and replaced | 791,190 | 5,303 | Only `convergence` broken, as below |
| Second | 480 craft parted from 520 for 605 s, and then 90 s more of load | 730,211 | 39,265 | `never lost`, `exact statistics` and `convergence` broken, all for 33 craft that the recorder could not ask |
| Third | A power cut of three machines, while a fourth was destroyed. That was replaced | 272,848 | 9,827 | Identical 23 s after the last save. `convergence` broken, since one craft's last grid took over 30 s |

**No record passed whole.** Each verdict needs its explanation:

- In the first, the recorder starved itself. When a craft was silent, each operator called all 1,000 at once, as the client does, and the handshakes made more calls time out. Operators now know 64 craft.
  So only about 2,300 reads were answered, and the time to agree was not measured. A separate program then asked every craft for its status and maps, and the checker judged both together.
  All had one digest, and exactly the saved batches and rows.
- In the second, the driver ended its readers by cancelling every task, and with them aiohttp's look-ups of names. That makes later calls to those addresses hang, as we reproduced. All 33 craft were among one operator's 64.
  For four of them the checker took an answer from before the last save, or before the streams had settled, for their last. The other 967 had one digest, and exactly the saved batches and rows. No map was compared.
  The third record began from that count, and ended with all 1,000 identical.
- In the third, 125 craft were asked for their maps at a time, and one of 1,000 grids timed out. The driver's 240 s ran out before it was asked again.

| After | Under load |
|---|---|
| A power cut of three machines | Their craft answered reads after 23 to 55 s |
| A power cut of all | Half answered after 50 s, and nearly all after 110 s |
| A machine's 40 empty disks, three times | They answered after 46 to 97 s |
| The partition | Both sides saved at the full rate. Half of the reads were current 25 s after the heal, and none lagged by over 12 s after 45 s |

**Forty empty disks slow the whole fleet for over a minute.** Every machine was then full, and a save's p50 rose from 0.1 s to between 1.5 and 3.4 s.
Every craft answers each roll call on its card, and every card goes to every craft, which is the likely cause. `Members.noted`, under `Roll.tick`, took a sixth of a bystander's samples.
The start of all sensors at once did about the same to the older fleet. Both ended by themselves.

## Can all three disks be on the destroyed machine?

Not while craft know their machine, by its host name or by `--machine`. [The promise](../docs/promises.md#progress) is that one keeper is on another machine, unless the whole fleet is on one.
Asked under load, each of the 1,000 craft had its last save on three machines. We then cut one machine off, so that its 40 craft reached only each other. They refused with
"all craft in reach are on this machine, whose loss would lose a batch", and we destroyed that machine too. No saved batch was lost.

But six of those 40 had their last save on only two machines, with one keeper beside them. So one machine may take two of a batch's three disks, and **two machines that are lost together may lose a saved batch**. That was not run.
The promise against loss speaks of two bad disks, so a machine with 40 is beyond its letter, and is covered only by this rule of placement.

## Not run

Patrols, radios, slow links, a second fleet, an earlier release beside this one, and the mend's final threshold on real craft.
