# Many craft on one machine

At 411d302, 1,000 craft on 32 cores took 177 s to start and 73 to 110 GB, and the benchmark's sensors
fell a minute behind. Figures are single runs on `fields12`, seed 5. The model and gossip changed
between the runs of 1,000 craft, so only large differences there mean anything.

**They now fit only if their sensors start one by one,** and even then saves and queries miss their
targets. From a simultaneous start the craft use every core that they get, and saves wait tens of
seconds. [The final runs](#the-final-runs) have their own commits and seeds.

## Forking

A craft holds 39 MB of private pages after its imports. Now one process imports, freezes the
collector, and forks every craft (`lab/commands/_nursery.py`, `lab/forks.py`). 30 craft, on one commit:

| | Largest craft, MB | All, after the load, MB (PSS) | After the check | Cores |
|---|---|---|---|---|
| Each started by its command | 99.6 | 1,336 | 1,551 | 0.39 |
| **Forked** | 90.3 | 615 | 774 | 0.40 |

This helps only craft that share a machine. The smaller resident set is no real saving either: a
fork maps a library's pages only once it uses them. Add 10 MB for a craft on its own.

- Forking from the launcher itself would give each craft the benchmark's imports and threads.
  `multiprocessing`'s fork server is one for the whole program, so it keeps the first fleet's network
  namespace, and it imports the caller's main module again. Neither was built.
- Forked craft share a hash seed, so a local fleet no longer shows by itself that answers do not
  depend on it. A restarted craft has its own.
- **Wrong guess:** that imports were the slow start. With them gone it took 164 s, on a mostly idle
  machine. The launcher opened a feed at each craft in turn, and each waits for a tick. Sixteen at a
  time took it to 55 s.

## Sharing the cores

The kernel gives each process an equal share of a full machine, 0.03 cores, and one process runs 75
sensors. 1,000 craft, in the first 30 to 60 s:

| Option | Cores busy | Sensors late, p99 | Result |
|---|---|---|---|
| Nothing (0803996, no operators) | Over 90% | 36 s | The craft never saw the full load |
| Craft at niceness 15 (743ddf4) | 83 to 88% | 30 ms | No recovery in 90 s; save p50 29 s |
| Niceness 6 | 81% | | 45 s in, craft held under a third of the batches |
| Three cores for the harness, craft free on the rest | 80 to 89% | | No figures within 70 s |
| Niceness 10, each craft on one core | 100% | 4.7 s, then 19 ms | From 35 s: save p50 122 ms, p99 17 s; freshness p50 8.7 s |
| **Three cores for the harness, each craft on one of the rest** | 99% | 123 ms, then 80 | From 35 s: save p50 209 ms, p99 3.9 s; freshness p50 2.9 s, p99 7.8 s |

The last three also had a fix to gossip's replies (aefbe75), a sampling profiler in every eighth
craft, and a host that withheld 4% of the time. In the chosen one the craft used 27.6 cores, the
harness 2.3, and memory was 31 GB with 155 MB in the largest; three point queries in ten missed.

Unpinned craft were runnable for eight seconds in ten and ran for 0.15, while a few cores stood at
100% and the rest at 75%. We blamed the niceness, but it happened without it too. Sleeping and
spinning processes at 80% load did not reproduce it, and there pinning made waits longer. Nor does
sharing out suit a machine with room: 330 craft half filled 16 cores, yet with one core for the
harness its sensors were 19 ms late, and saves took 62 ms at p99. So a fleet of up to 28 craft a core
is left to the kernel, as it was for the tag `baseline`. That limit was not tuned.

Vessels are now moved before the timed part. Of the harness's 1.15 cores at 240 craft, the sensors
took 0.39, the watches 0.39, the meters 0.21 and the operators 0.16. A lighter HTTP client was not
built: the benchmark would no longer use the client that users get.

## The map's memory

At 1,000 craft a map holds 29 MB after one query of 200 points, and 42 MB after 30 more fuses. Freeing
it left 25 MB with the process; `malloc_trim` then left 5. What it saves a later read, with its point:

| Seconds of traffic since the last read | 1 | 5 | 10 | 15 | 29 | No map |
|---|---|---|---|---|---|---|
| CPU, ms | 69 | 136 | 159 | 177 | 195 | 180 |

So a craft drops it after 20 s. With 60 s, 1,000 craft held 81 GB at the end of the check, which asks
every one of them. **If all 1,000 are read at once, they need over 60 GB.**

## What did not help

| Idea | Result |
|---|---|
| Huge pages for the heap, since wake-ups miss the TLB | Two fleets in turn showed 20% less CPU. With both kinds of craft in one fleet it was 12.73 against 12.74 ms/s, for 13 MB more each. The first was the machine's noise |
| Hiding the system's certificates from aiohttp's client | 1.8 MB, for a trick with the environment. Not done |
| A projection of our own in place of pyproj | It would save 12 MB in a craft that is asked for patterns. Not built |

## The final runs

Each had a virtual machine to itself: 32 AMD EPYC cores and 135 GB. The world is `fields12`, with 20
operators. The 531ca84 runs are in the order in which they ran, and all passed the check. *vCPU wait* is
how long the machine's cores waited for their host, summed over the whole run.

```sh
wakemap bench --craft 1000 --ramp 70 --warm-up 95 --seconds 130 --seed 611   # and 612, 613
wakemap bench --craft 1000 --warm-up 70 --seconds 110 --seed 12
wakemap bench --craft 600 --warm-up 45 --seconds 80 --seed 614
```

| 531ca84 | Ramp, 611 | No ramp, 12 | Ramp, 612 | 600 craft, 614 | Ramp, 613 |
|---|---|---|---|---|---|
| vCPU wait, s | 18.2 | 73.7 | 6.2 | 3.4 | 27.1 |
| Until the traffic; in all, s | 46; 256 | 46; 259 | 47; 256 | 28; 147 | 51; 259 |
| **Warm**, s | 95 to 130 | 70 to 110 | 95 to 130 | 45 to 80 | 95 to 130 |
| Batches refused | 0 | 1 | 0 | 0 | 0 |
| Radio, busiest out, in, kbit/s | 113, 104 | 122, 117 | 113, 104 | 72.9, 70.1 | 115, 101 |
| Freshness p50, p99, ms | 1,472, 1,967 | 22,296, 47,509 | 1,406, 1,839 | 1,065, 1,300 | 1,473, 1,889 |
| Save p50, p99, ms | 28.8, 96.4 | 24,462, 47,413 | 25.9, 80.4 | 10.5, 20.7 | 35.4, 107 |
| Point p50, p99, ms | 136, 571 | 1,687 of 2,000 missed | 103, 295 | 31.3, 55.4 | 184, 747 |
| List p50, p99, ms | 124, 560 | 1,725 of 2,000 missed | 89.9, 282 | 26, 48.2 | 172, 740 |
| Unqueued p50, p99, ms | 114, 343 | 1,236, 3,165 | 91, 235 | 27.6, 53.1 | 135, 371 |
| 10,000 points p50, ms | 822 | 3,649 | 641 | 210 | 895 |
| Cores: craft, harness | 23.4, 2.73 | 28.5, 2.54 | 22.4, 2.75 | 11.1, 1.49 | 24.3, 2.82 |
| Sensors late p99, ms | 31.7 | 59 | 26 | 3.65 | 37.9 |
| **Before warm:** batches refused | 3 | 1,359 | 5 | 0 | 0 |
| Radio, busiest, kbit/s | 108 | 179 | 109 | 124 | 107 |
| Freshness p99, ms | 3,676 | 49 of 2,100 missed | 4,220 | 4,031 | 3,518 |
| Save p50, p99, ms | 33.4, 279 | 20,731, 45,999 | 31.9, 379 | 11.5, 456 | 29.7, 271 |
| Point p99, ms | 10,213 | 2,896 of 3,500 missed | 10,238 | 1,672 | 7,072 |
| **Whole run:** largest craft, MB | 163 | 208 | 155 | 127 | 157 |
| GB (PSS) after the load, after the check | 33.1, 49.7 | 38.2, 61.7 | 33.1, 48.8 | 17.1, 27.8 | 32.8, 48.0 |
| Agreement, s | 3.0 | 2.1 | 2.9 | 1.9 | 2.3 |
| Patterns listed; all found the 12 fields | 13 | 12 | 12 | 12 | 12 |
| ARI; RMSE, m/s | 0.984; 0.182 | 0.991; 0.106 | 0.989; 0.123 | 0.996; 0.154 | 0.987; 0.122 |

- **The ramp decides it.** Full load needs 22 to 24 of the craft's 29 cores, yet a fleet that has
  fallen behind uses 28.5 and stays behind. Whether it would catch up after 110 s was not run. Nor
  was a ramped fleet run for longer than 60 s at full load.
- **Pulling less often helped, but did not cure it.** The same command without a ramp on 2acd36d, before
  [that change](short-of-processor-time.md), refused 10,690 batches before warm and 19,276 after. Once
  warm it saved 127,450 of 200,000 measurements a second, with a save p50 of 47 s, 26.7 cores, 198 MB
  in the largest craft and 46.5 GB. Its counts agreed within 5.3 s in the end. On 531ca84 every batch
  was saved, though late. That is one run each.
- The three ramped runs rank by vCPU wait in CPU, saves and queries: the query p99 is 2.5 times as long
  in the worst as in the best. Their seeds differ too, so the host is only a likely cause.
- An operator's read takes 91 to 135 ms at p50, against 28 ms at 600 craft. That is far more than the
  growth of the fleet, so we suspect the wait for a core. It was not profiled.
- **The tag `baseline` gave no figures,** in one run before the others (`--craft 1000 --seconds 30
  --warm-up 15 --seed 611`, vCPU wait 111 s). Its traffic began after 204 s and its check after 243 s,
  and it was stopped at 330 s. The cores were 89% busy over the run, and 72 GB were still free at the
  lowest. It prints nothing until its check ends, so more time might have given figures.
