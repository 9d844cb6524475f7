# One-hop broadcast

**Problem.** With random neighbours and keepers, a mesh of 5 km radios carried 6,400 to 7,700 kbit/s on
its busiest channel. Such radios offer 500. A channel's load is all that is sent in range: about 19
senders at 300 craft, and 42 at 8 km.

Figures here are from `benchmarks/air_model.py`: the production core and the real model's bodies, in
simulated time, without handshakes, one run each. Those of real craft are in
[the manual](../docs/benchmarks.md).

## Roofline

Bytes a second for each craft, at 300 craft, 5 km, with steps of 3.5 B.

| Part | Least | Why | Reached |
|---|---|---|---|
| Steps | 200 | A connected backbone is 15% of the craft; 300 steps of 3.5 B, and 0.9 B to name each | 28% relay, so about 400 |
| Headers | 170 | A batch and two acknowledgements are three frames of 46 B, with five tags | 335, in 6.5 frames |
| Batches and acknowledgements | 70 | The fine step | 125 |
| Vectors | 35 | 1.2 bits a stream, each 1.3 s | 90 with repeats |
| **On 19 senders** | **72 kbit/s** | | **about 150** |

So 100 kbit/s would need a planned backbone *and* no frames but those of saves. Half of today's load
does not depend on the fleet's size at all, which is why flooding ties with us at 30 craft.

## Naming a step in one byte

A step applied to the wrong version would leave two contents under one version, for good. Its full
name is 20 B, six times the step. These were weighed on paper:

| Option | Why not |
|---|---|
| The craft's number and the low bits of its count | Wrong whenever the reader is far behind, or the stream has changed |
| The same with a checksum for each frame | One lagging stream spoils every frame that mentions it, so overload would feed itself |
| The whole vector's change in every frame | Cheapest, but at 15% loss nine frames in ten are missed by some neighbour, who can read none after it |
| Each vector as low bits against any of the last few | Tolerates loss, but needs pages and exceptions, and costs as much as repeats |
| **Mirrors: a chain of vector changes, each 1.3 s** | Chosen. It is exact, and the same code as the pull's vectors |

Mirrors also let the *receiver* notice a gap, from any of 14 neighbours' vectors, within a tenth of a
second. It then asks exactly one of them. With senders noticing, every neighbour would answer.

## What each change gained

| Change | Before | After | Setting |
|---|---|---|---|
| Relay if 0.35 of the neighbours lack it, not 0.2 | 232 kbit/s, p99 1.04 s | 206, 1.59 s | 300 craft, 5 B steps |
| The same, 0.5 | 206, 1.59 s | 206, 2.05 s: asks replace relays | |
| Frames each 0.5 s, not 0.25 | 206, 1.59 s | 194, 2.32 s | Not kept |
| Gamma codes in the index, 3 B less header, the third keeper's word waits, vectors each 1.3 s (one commit; not measured apart) | 127 | 103 | 100 craft |
| Holding a large step up to 0.3 s, for a better-placed relay | 109, 1.19 s | 106, 1.35 s | 150 craft. Not kept |
| Holding a settling up to 2 s, or a threshold of 0.45 | 27 KB a craft | 27 KB | 100 craft. Not kept |
| Smaller fine bodies ([the format](three-resolutions.md)), with the fixes below | Identical 47 s after the last batch | 24 s | 300 craft; bodies of 300 s, then of 125 s |

We had expected waiting for the best relay to approach a backbone. It does not: 27 to 28% of the craft
relay, whatever the delay, because none hears the senders on the far side of its own neighbours.

## What collapsed, and why

| Symptom | Cause | Fix |
|---|---|---|
| 2.5 KB/s of long steps from the start | A new stream counted as quiet since the *boot*, and was settled at once | Quiet runs from its arrival |
| At 15% loss, 646 kbit/s and never fresh | An ask unanswered three times, then seven, became an ask for the whole. A craft that takes a whole has no steps to pass on, so its neighbours needed wholes too | Only the helper decides that steps will not do. A whole is not relayed to those close behind. Early steps wait for the missing one. Then 198 kbit/s and 2.8 s, at 150 craft |
| A backlog crept at a fifth of the limit, with no loss | Frames of one burst overtook each other, and counted as lost | A late frame refunds its loss |
| 730 B/s of whole summaries between keepers | The news of a save waited behind other steps, so keepers "finished" it, again and again | Own steps go first. Keepers wait 3 s more, and stop at the next batch. Then 155 B/s |
| At 8 km, 812 kbit/s and never fresh | Asks were not limited, and each hurried a frame | Three asks a frame while the channel is full. Frames and vectors slow down in a crowd. Then 298 kbit/s, at 150 craft |
| At 500 kbit/s with hidden senders, 875 kbit/s offered and a tenth of the batches saved | Saves retried every 0.1 s, each keeper with its own growing letter | One shared letter; repeats back off; all of it scales with measured loss. Then 200 kbit/s, with nine in ten saved on time, at 64 craft |
| The same channel, 522 batches behind after 65 s | Eight frames a second collided with each other | While it is lossy, frames keep 0.24 s apart. Then 123 behind. At 0.48 s, 291; tolerating 35% loss, 241 |
| Twelve storms in 2,400 made no progress for 30 s after a heal | A quiet channel gave one sample of loss in 13 s, so the limit, and with it the pace of saves, stayed low | A few clean frames raise it |
| Real craft at 8 km never left their first backlog, and still differed 30 s after the last batch | Saves and vectors of 42 senders took most of the limit | It grows with the root of a crowd over 20. At 120 craft and a limit scaled to match: from 330 kbit/s and never fresh, to 215 and 1.2 s |

The case of hidden senders is still poor. At a third of that channel's rate, hidden senders already spoil a quarter
of the frames, so the limit stays at its floor and steps starve. Saves go on, and the map catches up
only when traffic eases.

## Catching up is bound by the limit

All that every craft needs is sent about 5.3 times on the busiest channel. At 300 craft:

| Event | Bytes that all need | Least time at 470 kbit/s | In the model |
|---|---|---|---|
| A cold start | 300 first bodies and cards, 117 KB, beside the traffic | 17 s | Fresh again between 26 and 40 s |
| Inputs stop | 300 settlings, 150 to 200 KB | 6 s of quiet, and 14 to 18 | 24 s |
| A partition heals as inputs stop | 150 wholes and 150 settlings, 260 to 300 KB | 24 to 27 s | 55 s, after 66 s apart |

The heal sends 1.8 times the least, since craft at different stages need different forms of one stream:
steps, an unsettled whole, or a settled one. A higher limit would meet 30 s on fast radios, and swamp
those of 500 kbit/s. We kept the limit.

Real craft agreed. At 300 of them, a heal took 57 s, and the
[independent check](independent-check.md) saw 48 to 66 s after 75 craft landed or started at once, and
after a power cut. The last few streams crawl, since a whole is not relayed to those close behind. Relaying
settled wholes, and insisting on them at the first ask, gained only 2 s of 34 to 43 (100 craft, a limit
scaled to match), and were not kept. What is left to try is fewer bytes: smaller first and settled
bodies, and changing a stream's keepers without 21 votes on cards.

## Waves are gone

Held pulls saved 12% of the bytes and 28% of the CPU on loopback ([waves.md](waves.md)), and switched
themselves off above 12 ms or 0.4% loss. So only benchmarks ever had them. They were last in f8e8dee.
