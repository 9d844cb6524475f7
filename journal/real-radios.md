# Real craft on radios of short range

**Problem.** The broadcast protocol had run only in a model. Real processes add sockets, handshakes,
wake-ups and faults. All figures are from one shared 32-core machine, often overloaded, so only runs
made side by side are compared.

## When to read the socket

A craft hears about 70 frames a second, and about six of them are for it: an origin's batch, or a
keeper's acknowledgement. Two rounds of three fleets at once, each
`wakemap bench --range-km 5.5 --loss 0.02 --operators 0 --seconds 70 --warm-up 25`, 30 craft:

| Round | Frames are read | Cores | Save p50, p99 (ms) | Freshness p50, p99 (ms) |
|---|---|---|---|---|
| 1 | As they come | 1.28 | 28, 136 | 171, 943 |
| 1 | Every 20 ms | 1.26 | 50, 159 | 199, 855 |
| 1 | Every 40 ms | 1.08 | 76, 183 | 246, 1,019 |
| 2 | As they come | 1.32 | 19, 69 | 154, 937 |
| 2 | Every 50 ms, and at the bell (756845e) | 1.09 | 18, 65 | 179, 851 |
| 2 | **At the core's ticks, and at the bell** | **0.93** | 18, 64 | 235, 994 |

The first guess, a plain tick, trades one target for another: a save waits for it twice, and a tick
short enough for saves gains nothing. The *bell* (`node/bell.py`) is a second socket whose kernel filter
passes only frames that name this craft. The name costs a byte for each addressee. Taking that byte from
the pairwise tag would have left 40 bits against forgery, so it was not taken. The busiest channel
carried 90 kbit/s either way, and the worst 10 s of a cold start 354 and 352.

A relay loses nothing by the wait, since it reads just before it sends. A repair or a handshake waits
at each leg: a restarted craft has its first keys after 0.6 s.

## Telling a retired craft

Its neighbours renew their keys before they pass on the roster, so it cannot read the frame that
retires it. Each therefore sends it the signed roster by unicast, for as long as it hears its frames.

## Rivals

Both are real craft on the same radios. *Flooding* keeps wakemap's frames, saves and repairs, and only
suppresses nothing. *Pull* is the protocol of direct links, relayed by fewest hops in the craft's
kernels; its routes are given free. Busiest channel in kbit/s, at 5 km and 2% loss, before the
protocol's last tuning:

| Craft | Wakemap | Flooding | Pull |
|---|---|---|---|
| 30 | 94 | 94 | 618 |
| 100 | 106 | 186 | 2,040 |

At 30 craft suppression gains nothing. Steps are a few bytes, and the load is headers, saves and
vectors, which depend on the density and not on the fleet's size.

## Faults

All 37 scenarios ran at 30 craft, 5 km and 2% loss, on two seeds. One run of the 74 failed:
`lost-origin`, seed 2. The one surviving keeper with the batch was out of the third keeper's range.
Keepers are chosen in range of the origin, not of each other. The batch was safe, but on no map until
the origin was retired.

| Option | Why not, or why |
|---|---|
| Keepers in range of each other | They would share their fate more, and craft move |
| Publish on one keeper's word | A published batch could then be on two disks only |
| **The tail on the keeper's card** | It is the same message by a slower way, so the rules of safety stand. It costs the fleet one whole summary, so it goes only while the origin is out of touch |

As on direct links, this works only until the third keeper resigns, 15 s after the origin falls silent.

Two timings miss the targets of direct links:

- **Saves after a cut take about 9 s, and 20 s if it is one way.** Only silence tells a cut from voters
  who are far away. Giving up sooner would make new streams, which are for ever.
- **A restarted craft answers after 4 to 6 s, and saves after 5 to 8.** Of that, 1.2 s is imports, and
  1.5 to 3 s is fetching what it missed within the channel's allowance.
