# Frames that stand alone

## The problem

On [a channel that collides](a-channel-that-collides.md), at 300 kbit/s, 300 craft of 0.6.0 saved 8% of their batches and never agreed. Their news is a few kbit/s.
What filled the channel was feedback. Neighbours mirrored each other's vectors, so a lost frame made the next ones unreadable, and their repair took more frames.
A late save was repeated sooner. The limit on all that was a fixed 450 kbit/s, which did not cover saves or vectors, and each new jam had [got a rule of its own](jammed-radios.md).

Figures are from `benchmarks/air_model.py --kbit 300 --loss 0.1`, with 300 craft, 5 km and uneven batches, unless said. **Each is one run, and most are of the seed on which the constants were chosen.**
*Load* is the busiest channel's kbit/s, and *fresh* the p99 in seconds from a sensor to the last craft.

## The limits

These are the real learner's bytes, as means of 16 sectors.

| A stream | Steps, a second | Fine change of two batches | Leap over 10 minutes | Over 25 | Whole |
|---|---|---|---|---|---|
| Standing, a day old | 1.4 | 29 | 89 | 116 | 2,400 |
| Standing, in its first minute | 12.8 | 217 | | | 470 |
| Patrolling, aged by `bench.ageing` | 5.7 | 115 | 1,400 | 2,200 | 4,600 |

- **Steady.** With names, all steps are 6 kbit/s. Four relays in range make 24, and 20 senders' headers and saves add about 20. Uneven batches doubled the steps: a count was free while every batch had 200 rows.
- **A return after 25 minutes** needs a leap of about 230 streams. With standing bodies that is 35 kB, or one second of a perfect channel. With these patrols it is 500 kB, or 13 s.
  One sender may take 30% of the time and loses a quarter of that, so it needs a minute, and **30 s need about 700 kbit/s** for any protocol that does not jam. Such a patrol is still finding new cells; one with four real sorties behind it changes a fifth as much.
- **A heal** brings each craft 150 leaps, 24 kB. Flooding sends each about six times in any one range, and a channel with hidden senders carries most at about 40% of its rate.

## The design

[The manual](../docs/replication.md#spreading) has the rules. A prototype had shown the main ones: a longer beat, steps named by low bits under a shared checksum, relaying by each neighbour's share, and saves that cover several batches.
It reached a load of 53 with even batches. It failed with craft that return, and had no way to prove that a craft has caught up. Three things are new.

1. **A craft follows where a stream is while it is far behind on it.** One stream that cannot be placed spoils its whole group. So a craft that returns could read nothing until its last leap had come, and by then its first were stale.
   Now it asks for full names, reads on, and keeps those steps until the leap comes.
2. **One listing does three jobs.** The prototype sent 16-bit hints for quiet streams. A listing costs a byte a register and is exact. So it also proves catching up, bound to the newcomer's nonce, and gives the age of a craft's view.
3. **The cap is in air time, for every frame.** Under overload frames get fuller and rarer, and every timeout follows. No run of this protocol, with any of its bugs, put over 200 kbit/s on a channel of 300.

## Results

The jam is gone, and nearly every target is still missed.

| Case | Target | Reached |
|---|---|---|
| Standing, a day old: load; fresh; on the air | 60; 10 s; 2.8% | **69 to 74; 11.5 to 14 s; 2.7 to 3.2%** with coarse pieces. **89; 12 s; 3.4%** with fine ones, in the first minute after all have booted. Every batch is saved |
| Its heal; its power cut | 30 s | **34 to 36 s; 37 to 42 s.** With the ten minutes really run (`part`), the heal took 38 s, so the boots in the usual scenario are not its cause |
| Its heal on 500 kbit/s, with 2% loss | 30 s | 21 s, against 43 with mirrors and even batches |
| Patrols with a third off, and standing bodies: load; fresh; a return | 60; 10 s; 30 s | **92 (the median channel has 44); 31 s; 19, 26, 28 and over 32 s.** Every batch is saved. This run sent pieces as large as a day-old body |
| A cold start of 100 | 25 s | No jam, and every batch is saved. **Fresh in 75 s at first,** and in 17 from the 80th second |
| A cold start of 300 | 25 s | No jam, but **over 99 s** throughout its first two minutes, before the last repairs to long letters |
| 36 real boats on 64 kbit/s | 30 s | **47 s,** with a median of 7. Counts are exact |

Patrols with their own bodies, 2 Mbit/s, 1,000 craft and 300 real craft have not been run.

## What each change gained

Steady, from one warm fleet, with the coarse pieces of the time:

| Change | Load | Fresh | |
|---|---|---|---|
| A beat of 0.7 s, saves 2 s apart, relaying at a worth of 0.7 | 85 | 11.7 | |
| Saves 3 s apart | 74 | 11.5 | 2.5 s was taken |
| Relaying at a worth of 1 | 74 | 15.2 | 0.8 was taken |
| No word about a stream that is overdue | 82 | Over 20 | The word stays |
| A beat of 0.5 s, and fewer relays | 79 | 12.4 | No |
| A beat of 1 s, but a frame as soon as 100 bytes are owed | 86 | Over 20 | No. We hoped that busy relays would go first and become a backbone. Frames rose by half, and loss from 26 to 33% |

The heal:

| Change | Seconds | kB on the busiest channel |
|---|---|---|
| At first | 50 | 754 |
| With the repairs to saves below | 44 | 571 |
| No steps behind a leap once batches have stopped; overheard asks; one preferred helper | 34 | 497 |
| The same, but each asks its nearest | 37 | 533 |
| The same, but leaps go only when asked for | 37 | 553 |
| The same, but borrowing ends at 35% of the channel, not 50 | 34 | 413 |

A return took 33 s to over 72, and then 19 to over 32, with standing bodies. The helper had counted its own frames against the limit, and so had a tenth of the channel.
A newcomer asked whoever had named each stream, and their answers collided. Neighbours that had flown off still counted as lone bridges, for which everything was relayed. These were changed together.

## What went wrong

**Saves were the larger half of every bad run, not spreading.** A keeper that lacks the last fine body needs 1 kB, or 3 kB for the whole.

| Cause | Repair |
|---|---|
| A repeated save brought two refusals, and the second was taken to ask for the whole | The refusal says what it refuses |
| The third keeper got a new long letter with each save, and never finished one | One at a time, and a spare keeper gets one in 30 s |
| A long letter came after the next save was published, or before the last, and fitted nothing | The keeper replays from a landmark, or waits six beats |
| After a power cut all craft chose new keepers | They wait 4.5 s for their old ones |
| When a save was late, its keepers began to finish it, with wholes, which made more saves late | Not while the channel is loaded and the origin lives, for up to two minutes |
| A reminder of a letter that had arrived made its reader fetch it again, and letters starved answers | Finished letters are remembered, and the two take turns |

## Tried, and not yet built

Reviews were held back, by running the budget's clock at a tenth while the channel was over 40% full, and starting it 15 s late. In a cold start of 300, the median batch then took 60 s at first and 26 s from the 80th second,
against over 90 s throughout. That run also had the longer pause between saves on a full channel. It needs the core to tell `node/writing/budget.py` of the load.

## Not tried

The first two [have been since](the-steady-state-on-radios.md).

- **A planned backbone,** with a short beat on it and a long one off it. 37% of the craft relay each step, against the 15 to 20% that would do, and each hop waits half a beat. It is the one idea that could gain both load and freshness.
- One step for all the batches of a save. A count takes a whole byte for five bits of news.
- Sending a new keeper its piece later than the head.
- This protocol on direct links.
