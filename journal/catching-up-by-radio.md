# Catching up by radio

## The problem

With [frames that stand alone](frames-that-stand-alone.md), 300 craft on 300 kbit/s needed 34 to 38 s to agree after a partition, and 37 to 42 after a power cut. The promise is 30.

Figures are from `benchmarks/air_model.py --kbit 300 --loss 0.1`, with 300 craft a day old, unless said. **Each is one run, and runs of one design differ by about 2 s.**
Constants were chosen on seeds 1 and 2. Its `heal` is harsher than a real partition, since every craft has also booted, so that all cards and epochs differ.

## The floors

A full frame takes 36 ms, so one sender alone delivers 33 kB/s.

| Case | Each craft lacks | One sender, no loss | What a flood can do |
|---|---|---|---|
| A heal | 150 leaps of 90 B | 0.4 s | The border carries both sides' leaps. A sketch of the channel gives 14 s at 120 B a leap, and 11 with an ideal network code |
| A power cut | 300 cards, and the last steps | 0.2 s | Unfinished saves come first, and the last then takes 8 s to cross the fleet: about 15 s |
| A return among patrols | 200 leaps of 370 to 600 B, and 100 settlings of up to 2.4 kB | 2 to 4 s, and 7 more | Half of the channel, less a quarter lost: 6 to 10 s, and 20 more |
| A new fleet's heal | 150 leaps of 1 kB | 4.6 s | Seven copies at the border are 1.1 MB. At 45% of the channel for 20 s, that needs 1,000 kbit/s |

The channel is the limit in a way that we had not counted. Even beside a lone sender, a far reader loses a third of the long frames to the beats of craft that the sender cannot hear.

## Where bytes and seconds went

In a heal of 100 craft, a leap took 206 B, of which 90 were the body's change. Each sending was new to 1.9 readers.
Listings used short names, so exactly the craft that were far behind could not read them, and asked for full names first. Reading listings was 42% of the model's CPU.
After a power cut, a craft needed ten listings, one to a beat, and any new card spoilt one. It then questioned 14 neighbours, with a repeat only on every second beat.

## Options, in a sketch

The sketch has the real channel, 110 craft, and leaps as bits. These are means of three seeds, with leaps of 178 B.

| Rule | Seconds | |
|---|---|---|
| Whoever can serve most sends first, unasked | 30 to never (289 craft) | Hidden senders answer the same craft, and jam it |
| Each craft asks one *tutor*, on every beat | 21.8 | Taken |
| The same, and a tutor pauses for each other tutor that its neighbours name | 18.7 | Taken |
| Frames of 600 B | 19.8 | Taken, among other tutors |
| Leaps of 110 B | 15.0 | The largest gain |
| Tutors take turns by rank, at 80% of the channel | 22.5 | No |
| Asks between beats (120 B: 14.8 without) | 22.3 | We expected a gain. They only collide |
| An ideal erasure code for each sender; an ideal network code | 16.5; 14.5 | No |

**Coding was the plan, and was dropped.** Both figures assume that all senders code over the same bytes, but goals move while batches flow, and bases differ. Smaller leaps gain as much.

## The design

1. **Any reader can compare a version,** in three bytes: the exact mark, the epoch's counter, and two salted bits that show a rival epoch. Listings, offers and asks all use that.
2. **A frame's asks replace the last.** That removed the timeouts for each stream, the question for full names, and the store of early steps.
3. **One tutor,** preferably near and shared. A newcomer has one neighbour list everything at once.
4. **A backlog waits while the channel is full,** and borrowed frames leave no debt. Before, a helper was mute for seconds afterwards, and so were its saves.
5. **No read waits for a settling.** A leap stops short of a long one, which trickles afterwards. A settled head is a landmark, so that it never crosses twice.
6. **An echo proves a faster radio.** A round trip can only understate the rate. The spacing of frames that arrive would overstate it whenever the reader had stalled.

## What each change gained

| Change | Heal, s | Power cut, s |
|---|---|---|
| Before | 34 to 38 | 37 to 42 |
| Rules 1 to 3 | 38 | 31 |
| Borrowing up to a load of 55, 70 or 100%, for 40 | 36, 37, 37 | |
| A leap across a boot as numbers (178 B to 131), pauses for other tutors, short frames, witnesses asked on every beat | 30 | 30 |
| Cards in one deflated part, a lost last step made anew, borrowing up to 60%; also smaller bodies and shared steps, from other work | 27 | 23 |

The first row was a surprise: the new protocol alone gained nothing on a heal. A trace by distance showed that the border passes only 7 to 10 streams a second, and that all else follows it within 3 s.

| Change | Case | Before, s | After, s |
|---|---|---|---|
| The echo | A new fleet on 2 Mbit/s, not told so | A quarter was left at 50 | 31 |
| A frame's random delay follows its length, a higher load, and reviews of half the size, together | The same | 33 | 20 |
| Settlings trickle, and lost pieces are asked for without awaiting the tutor's queue | A patrol returns | 38 and more | 14 to 22 in one run, and 17 to 34 in another |
| The tutor takes 35% of the channel, for 55 | The same | 17 to 34 | 25 to 37 |
| A tutor's first two tries do not count against it, and settlings have no say in its choice | Eight returns, on two more seeds | 23, 15, over 41, 17, 24, 33, 27, over 26 | 17, 14, 38, 15, 20, 15, 28, over 26 |
| Fewer asks, one offer, more sharing of tutors | A heal | 29 | 30 |

## A bug that jammed every common boot

An ask gives only the counter of its epoch. A helper that was already on the next boot looked for the steps by the full epoch, found none, and sent a leap or the whole.
Its taker then had no steps for the next craft either. No test failed, since the result was right, and the model's heads all had landmarks, which made the leaps cheap.
Real craft that had been aged had none: 300 patrols filled their channel with wholes, and no craft that took off ever caught up. In the model without landmarks, the fix took the busiest channel from 351 kbit/s to 142.

## Results on fresh seeds

[The page of details](details/promises.md#where-radios-miss-30-seconds) has the table. Heals took 28 and 25 s, and 24 with the ten minutes really run. Power cuts took 23 and 26 s.
The final code took 28 s for a heal and 25 for a power cut.
**The aim was 20 s, and the margin is thin.** Only those two, one more power cut and the last returns ran after the fix above. Before it, 300 real craft took 42 s after a power cut, 20 of them after their sensors had drained.
On 64 kbit/s, 36 real boats were fresh in 11, 13 and 18 s (p99), against 47 on the last one's seed.

## What is left

- **The tail of a heal is a late save.** Saves at the border lose half of their frames, and one that takes 15 s must still cross the fleet.
- **Along a strait, hops add up.** Leaps go at an offer and an ask to a hop, so 100 km take about 15 s on top of the border's 22.
  The manual's 42 s are from before the table above. With its first four rows and [offers between beats](the-last-seconds-of-agreement.md) it took 34.
- **Two craft that return close together take twice as long.** The second needs what the first has just been sent, and their tutors share the channel.
- **Beside a tutor, craft lag** by eight batches or more for about ten seconds.
- A leap's fields take 15 B, and would take 6 in columns. Its trail takes 10.
