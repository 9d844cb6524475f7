# Gossip in waves

**Problem.** At 300 craft, datagrams and ticks took 13 of a craft's 22 ms of CPU a second. Timing each handler
inside a real fleet showed every one at about ten times its warm cost: a tick 365 µs, a `sendto` 50 µs.
Each of nine pulls a second woke a craft three times (tick, pull, reply), always on cold caches.
Tuning that code could not halve it. Fewer pulls could, but freshness was already at 0.9 s.

**Choice.** The neighbour holds a pull until its own reply arrives. So one reply sets off the next,
and a step crosses some twenty links in a round, not one. The reply is also the asker's tick. One pull
is still awaited at a time, so nothing comes twice, and repair and catch-up are the same exchange.
`replication/pace.py` has the rules.

## Options

First in a small event model of 300 craft with hops of 1 ms, scaled to equal p99 freshness. It was
not kept; `benchmarks/radio_model.py` runs the real core.

| Design | Pulls a second | Wake-ups a second |
|---|---|---|
| A pull each tick | 9.2 | 28 |
| The reply carries the responder's own pull | 11.4 | 23 |
| Held pulls, each craft taking its five rings in its own order | 6.3 | 13 |
| Held pulls, all on one ring by a shared round number | 5.3 | 11 |
| **Held pulls, joining the ring of the wave that arrives** | 4.8 | 10 |
| Held pulls by round number, without telling keepers that a batch is published | 14% more | about as many in all |

We had expected the symmetric exchange to win. But its second transfer comes at an irregular time, from
the same partner, and is worth less than a fresh pull. Huge pages for the heap saved 4%, in half of
a fleet of 30, so the cold misses are not mainly in the page tables.

## Results

300 craft on 16 cores of a shared machine, no operators, from 22 to 45 s. Commit 411d302 ran with
and without the replication of 956f0c5, once each, while the machine's other cores were busy.

```sh
wakemap bench --craft 300 --operators 0 --seconds 45 --warm-up 22 --seed 2
```

| | 411d302 | Waves, and [the flat log](gossip.md#each-step) |
|---|---|---|
| Pulls a second | 8.9 | 4.7 |
| Datagrams and ticks, without the watcher, ms/s a craft | 15.9 | 9.2 |
| All craft, cores | 8.15 | 5.90 |
| Radio, busiest and median, kbit/s | 53.5, 48.9 | 47.3, 44.8 |
| Freshness, p50 and p99, ms | 756, 899 | 632, 875 |
| Save, p99, ms | 15.1 | **20.3** |

That is 42% less for replication, short of the half that we aimed for.

In the radio model at 300 craft, seed 1. Each cell is the busiest craft's kbit/s, and p99 freshness in s.

| Links | 411d302 | Now |
|---|---|---|
| Fast | 52.4, 0.90 | 47.7, 0.82 |
| Fast, 15 s after a tenth die | 59.7, 0.91 | 54.3, **1.26** |
| Fast, 2% loss | 53.1, 0.99 | 55.7, 1.04 |
| Fast, 15% loss | 72.3, 1.73 | 72.1, 1.75 |
| 500 kbit/s | 52.8, 0.99 | 52.6, 0.99 |
| 100 kbit/s, once warm, seeds 1 to 3 | 49.2 to 50.8, 2.49 to 2.61 | 49.6 to 55.2, 2.31 to 3.03 |
| 150 craft, apart | 31.2, 0.81 | 29.2, 0.84 |
| 150 craft, 15 s after the heal, which took 1.5 s in both | 34.2, 0.86 | 34.1, **1.03** |

So waves gain nothing on a slow or lossy radio, where they switch off. A craft that dies with a
pull in hand costs its asker the whole hold.

## The price: bursts

Waves fall into step, so all craft work in the same part of a round. That matters where they
share a machine. With 450 craft on 16 cores, from 30 to 50 s, one run each:

| | Cores | Busiest, kbit/s | Freshness, p99, ms | Save, p99, ms |
|---|---|---|---|---|
| `_FAST_HOP_S` near 0: no waves | 10.2 | 67.0 | 1,023 | 16.5 |
| Waves | 8.7 | 63.5 | 933 | **33.9** |

We kept waves, since radio load comes first, and a real craft has its machine to itself.

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| The median craft sent less, and the busiest no less | Half as many replies, of more varied size | The craft that starts a wave sends least, so those with a surplus draw the short holds. In the event model the busiest went from 18% over the mean to 5%; a pull each tick has 14% |
| 7 pulls a second, and 69% of them on another ring than their wave | A craft could join a ring once in five pulls, so that no link would be skipped for ever | It joins at once, unless that skips a link unused for 4 s |
| With hops of 4 ms, p99 freshness of 1.24 s | The hold followed the depth of waves. Slow waves ran into the next round and never ended, so they looked deep | It follows the time that a reply takes. 0.89 s at 3 ms |
| At 2% loss, 1.19 s and 59.8 kbit/s | Each loss costs a hold, and among 300 craft one is always waiting | No holds above 0.4% of replies lost |
| A craft of 0.1.0 and a new one ignored each other's replies | We assumed that the encoder leaves out trailing defaults. It does not, so the new field changed the vector's tag. The test compared new code with new code | The tag covers the old fields only, and the test holds bytes of 0.1.0. Ten old and ten new craft then passed the benchmark's check |
