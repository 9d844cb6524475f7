# The tail of the delay among patrols

## The problem

With [no settlings](settling-among-shifts.md), a batch of 300 day-old patrols reached the last craft after 6.6 s at the median, and 14.3 s at the 99th percentile. The target is 10.

Figures are from `benchmarks/air_model.py steady --kbit 300 --loss 0.1 --motion patrol --boot 10 --warm-up 45 --kbit-from 20 --up-s 1500 --seconds 120 --stay 14 --tape-s 2400 --seed 201`, one run each.

We kept every arrival. A save took 2.4 s at the median and 6.3 at the 99th percentile, and nine tenths of the fleet had a step 2.5 s later. **The tail was two bays,** of seven and twelve craft, each joined to the rest by two or three links.
A step stopped at a bay's mouth for 3 to 12 s, for three reasons.

1. **Nobody thought the mouth worth a copy.** A craft that hears eight others counts as 0.75, and a step went from 1.3. Five of those eight were inside.
2. **The mouth did not ask.** A craft left out its word for an overdue step if any neighbour had said the same. The craft inside all had, and nobody outside hears them.
3. **A craft returned beside the mouth.** Its leaps filled 40 to 70% of that channel for seven seconds, and the frames from outside collided with them.

## What each change gained

The third happened once in this window, so the last column leaves out the batches of those 18 s.

| Rules | Median, s | p99 | Without that return |
|---|---|---|---|
| Before, with the older bodies | 6.6 | 14.3 | 13.9 |
| Sooner frames where craft are few, and relaying from a worth of 0.9 | 5.6 | 10.9 | 10.5 |
| Sooner frames, and a word goes unless others' words have reached the craft's neighbours | 6.3 | 12.4 | 11.4 |
| **All three** | 5.8 | 12.7 | **10.1** |

The busiest channel had 55 to 58 kbit/s in the last three, and words took 0.3 more. One return decides the p99 of so short a window, so these runs do not prove the gain of the words. `tests/replication/test_relay.py` shows their fault alone.
The worth is now 0.95, since at 0.9 a small dense fleet relayed 46% of all steps, where its test allows 45. Either serves a lone neighbour that hears seven.

| Other fleets, with patrols' bodies | Before: p99; load | After |
|---|---|---|
| 300 that stand, seed 185411, over 30 s | 8.9 s; 54 kbit/s | 7.7; 50 |
| 36 boats on 64 kbit/s, seed 185421 | 31; 28 | 19; 22 |
| Seed 185422 | 25; 26 | **31; 30** |
| Seed 185423 | 58; 23 | 30; 14 |

Both columns have the new words, and the second has a worth of 0.9. The strait of 1,000 craft was not run.

**On a fresh seed, 185431, over 240 s, the p99 was 9.1 s** and the median 5.3. That run also had the shorter names and the leaps in trains of other entries, and the same recordings.
Its busiest channel had 58 kbit/s, of which leaps were 11.8, saves and new keepers 18, and detail 4.7. The busiest craft was on the air for 3.0%. So the delay meets its target there, and the load and the duty do not.

## What was tried in a sketch

A throw-away simulation flooded single steps over 36 of the patrols' topologies, in seconds. It had no returns and no other traffic, so its tail was 3 s too short, and it showed no gain for the words.

| Rule | The flood, p97, s | Copies on a busy channel |
|---|---|---|
| Before | 5.9 | 7.2 |
| A worth of 0.9 | 5.0 | 7.9 |
| And sooner frames | 4.6 | 7.8 |
| A neighbour counts for more if it hears craft that no other neighbour does, as OLSR chooses its relays | 5.3 to 5.5 | 7.3 to 7.8 |
| That, in place of half of the share that goes by how few it hears | 6.1 to 6.4 | 6.5 to 7.1 |
| That beside the old share, with sooner frames | 4.7 | 7.4 |

We had expected OLSR's rule to find the mouths exactly. Among nine neighbours, most far ones look like a mouth.

## What is left

The floor is about 8 s: up to 3 s of pause, a save with one repeat, and 3.5 s of flood. Returns beside a bay remain. Holding a tutor to a third of the time made returns 4 s longer, and did not shorten the tail where six returned at once.
A craft also lists a neighbour for 17 s after it has left, so the longest links, which are the bridges, are believed in for too long. That was not tried.
