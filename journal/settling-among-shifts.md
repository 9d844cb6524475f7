# Settling in a fleet that works in shifts

## The problem

Among 300 day-old patrols on 300 kbit/s, the busiest channel carried 87 kbit/s. Settlings were 21 of those, and leaps for craft that returned another 23, most of them settlings too.
The busiest craft spent half of its 4.3% on the air on them.

A stream [settles](../docs/replication.md#settling) once it is quiet, and a craft lands every 15 s. So its keepers flooded some 2 kB, and each of the next hundred craft that returned fetched the same again.
Twenty-five minutes later the craft was back, and its summary was coarse again.

## Options

| Rule for a craft that is off | Why not |
|---|---|
| Its keepers wait half an hour more. This gave 58 kbit/s | A recharge of 40 minutes brings every settling back. And a keeper's clock ends with its sortie, so it cannot wait much longer |
| The same time, as an option | The default would still be a guess, and a wrong one halves the channel in silence |
| Publish so much that little is left to settle | The difference is mostly precision, in hundreds of cells. It would only move into the steps |
| Settle a craft that has never come back | In a new fleet none has |
| Give such settlings a small rate, in turns drawn at random | It needs no clock. But a lost craft has no bound, and a night's rest still settles most of the fleet |
| Never, until it is retired | One crashed craft in a fleet that stands would lose its ten minutes for no gain |
| **Not while more than 15 are off, until it is a day behind** | Chosen |

**The number of craft that are off tells what settling them costs,** and every keeper knows it. Fifteen settlings are about the 30 kB that a small fleet may settle after its last batch.
Up to that number nothing has changed. Beyond it, the clock of such a stream stands still. It restarts when the craft is back, so that no keeper settles it between its boot and its first save.

**The day is no guess at a recharge.** It bounds the waste: whatever the rests, a craft is settled at most once a day, which is 7 B/s for a fleet of 300.
No keeper runs for a day, so it is measured by the bodies: a stream's latest time against the median of the running craft's. A stream whose clock is over a day off, either way, is settled in ten minutes as before.

## The result

`benchmarks/air_model.py steady --kbit 300 --loss 0.1 --motion patrol --boot 10 --warm-up 45 --kbit-from 20 --up-s 1500 --seconds 240 --stay 14 --tape-s 2400 --seed 201`, one run each. The two have different recordings of the same world.

| | Busiest channel, kbit/s | Settlings | On the air | Delay, p99 | A return, until it answers |
|---|---|---|---|---|---|
| 0.8.0 | 87 | 21 | 4.3% | 19.9 s | Up to 32 s |
| This rule alone | 63 | 0 | 3.0% | 13.6 s | Up to 24 s |

## The price

The promise of ten minutes now has [an exception](../docs/promises.md#progress). A craft that sinks among patrols keeps its last detail on its two keepers for up to a day, unless it is retired or the fleet is told to settle.
A patrol's summary is now coarse for as long as it serves, like that of a craft that stands. So three bad disks would cost all of its fine detail, and not only the last sortie's. Counts and the coarse map would stay.
