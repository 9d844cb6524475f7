# Many craft on one machine

At 411d302, 1,000 craft on 32 cores took 177 s to start and 73 to 110 GB, and the benchmark's sensors
fell a minute behind. Figures are single runs on `fields12`, seed 5. The model and gossip changed
between the runs of 1,000 craft, so only large differences there mean anything.

**They still do not fit.** Every batch is saved, the harness is small and memory is within its
target, but the craft use every core that they get, and the times are missed.

## Forking

A craft holds 39 MB of private pages after its imports. Now one process imports, freezes the
collector, and forks every craft (`cli/_nursery.py`, `lab/forks.py`). 30 craft, on one commit:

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
