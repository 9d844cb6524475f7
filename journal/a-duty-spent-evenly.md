# A duty that is spent evenly

## The problem

Independent models found three faults of `--duty`, all on real craft.

- Behind radios that allow 2.8% of the time in bursts of 3 kB, five craft saved 45 to 57 of 300 batches, and did not agree.
  A new craft has 230 kB saved up, and spent it as fast as the channel allowed. The radio queued 30 kB, which is 40 s, and every save waited behind that.
- At `--duty 0.1`, a retirement cut off the craft that was told. Empty frames, four a second, had used up the account, and a key that found no room was dropped.
- A direct link whose route was the radio sent for 8% of the time, uncounted.

## The options for bursts

| Option | Why, or why not |
|---|---|
| Never run ahead of the even pace | It is simple, but radios that allow bursts would take 96 s for a backlog that they can carry in 6 |
| Read the socket's queue | It sees nothing of a radio that hangs on an Ethernet cable. Not built |
| An option that names the radio's burst | Users would not know it. Not built |
| **Run ahead only against proof** | A neighbour's prompt echo shows that all earlier frames have left, on any radio. Probes and echoes existed already |

A craft may lead the even pace by 1.3 full frames, or by a tenth and 0.4 frames more than any lead that an echo has proved. An echo that takes over half a second ends probing for a minute.
Once a burst of 3.5 frames has been proved, the craft *trusts* its radio, and only keeps what is unproved under eight frames. Its frames say so, and the fleet follows.

## Proof alone was too slow for patrols

The first designs forgot a proof after 3 s. Every test passed, but a patrol that returns changes tutors every few frames, and each began anew. We saw that only in the model of 300 patrols under 2.8%, on radios that allow bursts
(the command of [patrols and the duty](patrols-and-the-duty.md), with `--duty 0.028 --seconds 70 --seed 4`).

| Design | Seven returns, s | Fresh, p99, s |
|---|---|---|
| No limit on bursts | 7 to 17 | 9.8 |
| A *window* of 1.3 frames, and a *stride* beyond each echo, which grows while echoes come | 29 to 57 | 13.5 |
| The proved lead is kept | 28 to 43 | 10.0 |
| **And trust spreads** | 7 to 19 | 9.7 |
| The final code, with other changes to saving | 7 to 21 | 10.7 |

## What each rule gains on even radios

In the simulation, a craft returns to a backlog of 120 kB under 2.8% of 300 kbit/s, while a neighbour goes on saving. Each cell is one run: the seconds until it answers.

| Neighbours; the radio's burst | The window, a frame wider with each echo | And a craft that is held back says so | And its beats are then three times as far apart | And strides begin short | The proved lead, and trust | The least that the duties allow |
|---|---|---|---|---|---|---|
| 3; 1.3 kB | 172 | 140 | 105 | 96 | 97 | 45 |
| 3; 3 kB | 142 | 126 | 96 | 93 | 100 | 43 |
| 7; 3 kB | 116 | 74 | 71 | 62 | 62 | 16 |
| 3; 20 kB | 71 | 74 | 73 | 68 | 67 | 23 |
| 3; no limit | 6 | 6 | 6 | 6 | 5 | |

Saves now take 0.2 to 0.7 s in the mean, and at most 2 s, or 10 where the burst is 20 kB: there the radio is trusted until its credit ends.
**Catching up on even radios thus takes two to four times the least.** The pupil asks one tutor at a time, and its own duty limits its asks.

The five real craft, of 300 batches offered:

| Design | Saved, by run |
|---|---|
| The window, a frame wider with each echo | 283, 278, 299, 262 |
| With smaller reviews of detail, which we wrongly took for the cause. Dropped | 267, 264, 299, 277 |
| With short first strides | 297, 285, 286, 294 |
| And no save is repeated while the radio may still hold it | 299, 292, 293, 297, 299 |
| The proved lead, and trust | 298, 298, 292, 287, 295 |

A log of frames showed the cause. The last prompt echo before the radio's credit ended released 4 kB more, and a save of 800 B then went five times into that queue.

## The other rules

- **The beat follows the duty,** so that empty frames take at most half. At 2.8% of 300 kbit/s that changes nothing. At 0.1% it is 7 s, which a frame's head can now say.
- **A duty below 2.8% slows in proportion** all that was sized for that: the budget of detail, repeats, and the timers of keys and hand-overs. Listings take at most a tenth of any duty.
- **No packet is dropped for a pace.** It waits in its addressee's place, where a repeat replaces it, and such packets alternate with frames.
- **The direct link avoids the radio.** Counting its packets would have been lawful too, but its pulls alone would starve the frames.
- **The interface's own count is read every few seconds,** and what the craft did not send is charged to it. It cannot stop another program, or its own API's replies, but falls silent until they are paid for.

## Open

The craft cannot see beacons, or a radio that is slower than `--radio-kbit`.
