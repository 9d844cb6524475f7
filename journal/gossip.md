# Pull gossip

**Problem.** Each craft's step, about a dozen bytes, must reach 299 others within a second. At that
size a packet's 47 bytes of headers outweigh it, so the task is to send few packets, carry each step
once, and spread the load evenly, on links that lose packets and are not all-to-all.

**Choice.** Each craft pulls from one neighbour at a time, about nine times a second. The number of craft that
have a step grows about e-fold each period, and the last few get it almost at once, so 300 craft take
about eight periods. There is no tree to keep, no clock to agree on, and no separate repair.
On fast links the pulls now run in [waves](waves.md), which halves their number.

## Options

All at 300 craft with 12-byte steps, in simulated time. Pull is the real core and encryption in
`benchmarks/radio_model.py`. The push designs were modelled at their best (commit 0b6b6eb,
`benchmarks/push_overlays.py`): no repair traffic and no keepers, which cost 4.6 kbit/s and which the
figures for pull include.

| Design | Busiest, kbit/s | p99, s | Batches that miss a craft at 2% loss | With a tenth dead |
|---|---|---|---|---|
| One binary tree, 90 ms tick | 81 | 0.94 | 100% | 100% |
| A tree for each origin, degree 8, 250 ms | 152 | 0.73 | 100% | 100% |
| Grid 15 x 20, 450 ms | 58 | 0.89 | 100% | 61% |
| Grid 6 x 5 x 10, 300 ms | 54 | 0.86 | 100% | 78% |
| Grid 5 x 5 x 3 x 2 x 2, 200 ms | 52 | 0.90 | 100% | 100% |
| Pull every 50 ms | 66 (median 61) | 0.40 | | |
| **Pull every 100 ms** | 58 (median 51) | 0.80 | none | none; p99 0.84 s |
| Pull every 200 ms | 57 (median 45) | 1.56 | | |
| Pull every 100 ms from 3 neighbours, not 5 | 60 (median 49) | 0.80 | | |
| The same from 8 | 61 (median 53) | 0.81 | | |

The best grid ties with pull before it pays for any repair, and it would need repair for every batch.
The busiest figures for pull are over 6 s; over a minute the busiest craft is within a few percent of
the median.
We had guessed that more neighbours would spread faster. They do not; five is for the sake of
failures, since a craft with three loses them all far more often.

Trees, a grid and push-pull were later [built into real craft](push-or-pull.md), and the tick's length
was measured there too.

## What failed

The first version was fine on loopback and collapsed on modelled radios. We had assumed that one
awaited reply was all the congestion control needed.

| Symptom | Cause | Fix |
|---|---|---|
| At 15% loss, 207 kbit/s of fragments, and batches that never arrived | A craft that got a summary whole had no steps to pass on, so its pullers got it whole too, and so on | A summary goes whole only if the asker is over 64 steps behind, or has not advanced in four pulls. Then 100% saved, p99 5.2 s |
| At 100 kbit/s, 95 kbit/s of pings, and 71% saved | Queues delayed replies, neighbours were judged down, and the search for new ones filled the queues | Pings, timeouts and fetch windows follow the round trip. Nobody looks for bridges during a backlog |
| At half of a link's capacity, lag grew by 0.4 s each second | One reply at a time uses the sender's radio and then the receiver's, so each idles half the time. Timeouts then fetched the same steps twice | Three lanes when replies are slow. Lag then held at 1.8 s |
| With stragglers, no convergence in 30 s | One late reply inflated the round trip, and the back-off multiplied it by 32 | A low quantile of five samples, and a cap |
| The busiest craft sent 25% more than the median, for minutes | Fixed tick phases made the same craft early, so they did the relaying. Skipping a neighbour already taken from another ring gave some craft six pullers | Jittered ticks, and repeats allowed in fleets over 40 |

A fleet-wide cold start moves about 200 KB to each craft in its first ten seconds, and on slow links
the lag peaks at several seconds. We guessed that wholes without steps were to blame, and tried sending
a young stream as its first summary and then steps. In a model of 200 craft at 330 kbit/s the median
lag went from 3.9 to 3.8 batches. Opening the lanes sooner gave 3.2, and 5 KB replies 3.1. The time
goes to moving the bytes, so none of the three was kept.

Gossip still falls behind when the steps need more than about two thirds of a link. Saves go on, and
the lag grows until whole summaries become cheaper than steps.

## CPU

With many craft on one machine every wake-up starts on cold caches, and costs five to ten times what
a warm benchmark says. So the number of wake-ups and of distinct calls matters, not the arithmetic.

| Version, 50 to 60 craft on a busy machine | Median craft, ms of CPU a second |
|---|---|
| Vectors and Rice codes in numpy (`baseline`) | 42, of which about 10 in those |
| Two Cython kernels, `rice` and `_scans`; a plain thread for commits. The model also got faster in between | 28 |

What was left was flat: 29 datagrams each way (10 ms), ten ticks (5 ms), the batch's HTTP call and fold
(5 ms), the benchmark's own watcher (3 ms) and four fsyncs (2 ms).

### Each step

In a fleet of 300, a relayed step cost 8 µs to take and 3.6 µs to serve, against 4.7 µs in a warm loop:
a new `Summary`, a tuple in a log, three dictionaries, all cold. At 1,000 craft that alone would be
12 ms a second. `_steps.pyx` keeps an entry flat, and makes a `Summary` only for a reader.

| | Before | After |
|---|---|---|
| Finding and packing a step | 3.6 µs | 1.2 µs |
| Taking a step | 8 µs | about 6 µs, much of it `patch` |
| A stream beside its body, with a full log of 13-byte steps | 10.9 KB | 2.2 KB |

The times are from 180a06c, which still made a list for each run. 3a30f17 removed those, and its gain
was lost in the noise of a busy machine. Heartbeats take the same short cut: they were a quarter of the
CPU of an idle fleet of 1,000. Bodies are still patched at once. Patching them when read would save most of the rest, but
only `patch` can tell that a step is well formed, and a malformed one must not be passed on.

### A backlog that slowed its own cure

With 1,000 craft on one machine, freshness went to 80 s and stayed there, while the median craft moved
only 90 kbit/s. For an asker over four steps behind, a reply listed every missing step and encoded every
lagging summary, to see which was smaller, and then sent 16 KB of it. Now it stops when the reply is full.
With 450 craft on 16 cores, one run each, the last refusal of the cold start came at 8.5 s, not 19.3 s,
and median freshness in the first 20 s was 0.9 s, not 6.8 s. Naming new slots, matching an asker's keys
and choosing keepers also walked the whole fleet in Python, on each pull or tick of a start.

The cold start at 300 craft is little better: p99 freshness was 1.1 to 2.8 s in three runs, against
2.1 and 3.2 s before. The 12.8 s save after a tenth of the fleet was killed ended only after the restart. That
is what the stall rule does to a batch whose stream loses two keepers, so it was left alone.
