# The steady state on radios

## The problem

With [frames that stand alone](frames-that-stand-alone.md), 300 craft no longer jammed a channel of 300 kbit/s, but they missed all three targets: 60 kbit/s on the busiest channel (*load*),
2.8% of the time on the air, and 10 s from a sensor to the last craft at the p99 (*fresh*). The model gave 106, 4.2% and 17 s, half a minute after all had booted.
300 real craft gave 101 to 111 and 3.5%, with a median freshness of 14 to 22 s. So the model was right about the load, and too kind about the time.
**Figures from different windows do not compare:** a boot's piece shrinks as it ages, and the boots themselves leave work behind.

*The model* is `benchmarks/air_model.py steady --kbit 300 --loss 0.1`, which runs the real core. *The sketch* was a throw-away simulation of the same channel with only sizes and times, a hundred times as fast.
It gave a load of 75 and 24% loss for the old rules, where the model had once given 74 and 26%. Figures are single runs unless seeds are named. The p99 moves by a second between runs.

## Where the bytes went

In kbit/s on the busiest channel, which has about 20 senders. The floor has each step sent four times, no loss, and today's beat and pause.

| | Before, at 30 s | Now, at 112 s | Floor | What is left |
|---|---|---|---|---|
| IP and UDP, 28 bytes | 6.3 | 6.3 | 6.3 | 28 frames a second. A longer beat costs freshness |
| Sealing, 18 bytes, and the head, 2 | 4.6 | 4.4 | 4.4 | Four bytes less would gain 0.9, and need a new review of the keys |
| Steps | 53 with names | 11.3 | 6.2 | 2.6 bytes for four batches, half of it reviews. Eight copies are heard |
| Their names | | 11.7 | 2.5 | A quarter is each frame's checksum and index |
| Words | | 0.3 | 0 | |
| Saves | 17 | 12.8 | 6.5 | Five sixths are the piece of a young boot. It is 141 bytes at 80 s, and 55 at 2,000 s |
| Long letters to keepers | 12 | 0 | 0 | |
| Acknowledgements | 1.6 | 2.1 | 0.7 | Each goes twice |
| Listings, asks and cards | 11 | 2.4 | 0 | |
| **All** | **106** | **51** | **27** | |

Smaller [differences of fine bodies](fine-bodies.md) came at the same time, and gained about 5 of the saves' share. The limit of 20 needs a beat of over a second, or no IP, besides a channel without loss.

## What each change gained

| Change, each on top of the last | Load | Fresh |
|---|---|---|
| Before, measured 30 s after the boots | 106 | 16.9 |
| One step for a save's four batches, saves that begin with a batch, and the new rule of relaying. Measured after 67 s | 66 | 11.7 |
| A save is repeated on the next beat, and not on the second | 69 | 8.9 |
| A keeper holds on to its head for 30 s after it has missed a save | 64 | 9.0 |
| Smaller fine differences. Measured after 90 s | 54 | 7.8 |
| Relaying from a worth of 1.3, for 1; repeats over bridges; shorter frames; half the budget of detail. Measured after 112 s | 51 | 8.9 |

The first three were built together, so only the sketch tells them apart. There shared steps and smaller saves took the load from 75 to 50, and the rule of relaying took freshness from 17 s to 9 at an equal load.

**The old rule of relaying stalled the flood.** A neighbour counted as one over the holders that it hears. At the front of a flood all holders can see each other, so each left it to the rest, and the front waited for a word.
Now a neighbour's share depends only on how many craft it hears, and a copy counts as three quarters of a delivery. The share falls with the square up to 16 neighbours. That puts the copies where craft are few, where they are needed and cost the busiest channel nothing.

**A keeper that missed one save lost the thread.** It let its head go as soon as gossip had brought a later one. The next save brought the missed one along, which then fitted nothing, and 3 kB followed in pieces.
We first blamed the size at which a letter goes in pieces. Raising that from 500 to 850 bytes gained nothing until the keeper waited.

**A save that begins on a timer wastes half a second.** With a batch each second, saves 4 s apart make a batch wait up to 4 s. If they begin as a batch arrives, it waits up to 3.

**Chains need repeats.** Among 36 boats, a step that was lost on one of ten hops waited until it was overdue, and the craft beyond had used up their words by then. Sending it up to three times, until the neighbour is heard passing it on,
took the p99 of three seeds from 82, 36 and 38 s to 41, 25 and 27. Among 300, a craft beside a lone neighbour then sent everything three times, so repeats got a limit of 0.7% of the time.

## What was tried and dropped

All in the sketch, with three batches a save, unless the model is named.

| Idea | Load; fresh | Why not |
|---|---|---|
| The chosen rule | 48; 9.2 | |
| **A planned backbone** of 65 or 97 craft, chosen by an oracle, with a beat of 0.3 or 0.5 s on it and 3 s off it | 48 to 74; 20 s at best | It was our best hope. With a fifth of all frames lost, a thin backbone must repeat itself, so 32 to 47% of the copies remain. Its craft were on the air for 2 to 4%. Its saves were not tuned |
| A share of one over the neighbours; over their cube; by common neighbours alone | 49, 10.4; 48, 10.1; 49, 10.5 | A little worse |
| Keepers publish once they overhear each other's answer | 0.4 s less | A second path to publishing, for little |
| Four keepers; two | 49, 8.1; 47, 11.1 | Three stay |
| One copy of an acknowledgement; three | 49, 10.0; 49, 9.0 | Two stay |
| A beat of 1 s | 42; 11.7 | |
| Five batches a save, for four | A sixth less; 1 s more | Patrols have no second to spare, and a sensor with one call in flight gets slower still |
| A beat of 0.5 s where craft are few, in the model, with 200 patrols that never land | 58 and 8.7, for 51 to 55 and 9.8 to 12.3 | With five batches a save it gave 53 and 9.3. Once craft return, the gain is lost in their backlogs |

## Results

Each command follows `air_model.py steady --loss 0.1`. **Seeds vary only the places and the channel.** All share one set of recorded bodies, from 16 sectors of one world, of a kind on which the codec's priors were fitted.

| Case | Options | Target | Load; on the air; fresh |
|---|---|---|---|
| 300 stand, seeds 8411 to 8413 | `--kbit 300 --kbit-from 20 --boot 12 --warm-up 100 --seconds 30 --stay 12` | 60; 2.8%; 10 s | 51; 1.8 to 2.0%; 8.7 to 9.0 s |
| The same, seed 8433, with the old budget of detail | `--detail 3`, and no `--kbit-from` | | 50; 1.8%; 8.3 s. So the budget has no part in the gain |
| The same, in the window that gave 106; 4.2%; 17 s | `--kbit 300` | | 58; 2.3%; 9.2 s |
| 300 patrol, seeds 8431 and 8432 | `--kbit 300 --motion patrol --boot 12 --warm-up 50 --seconds 150 --stay 18` | 60; 2.8%; 10 s | **105 and 117; 11 and 12%; 17 and 29 s.** Leaps and settlings are 50 of each load |
| The same, seed 8431 | `--duty 0.028 --seconds 120` | | **79;** 2.8%; **91 s.** Returns take 52 to over 155 s, but no craft had had time to save up its duty |
| The same on 1 Mbit/s | `--kbit 1000 --boot 10 --warm-up 40 --seconds 100 --stay 10` | | 161; 4.7%; 3.9 s. Returns take 6 s |
| 1,000 along a strait, seed 8402 | `--kbit 1000 --kbit-from 30 --craft 1000 --km 200 27 --port 30 --boot 10 --warm-up 48 --stay 15` | 100; 15 s | 97; 1.2%; 14.0 s, on the seed that chose its constants. Six batches a save, for eight, gave 117, of which listings were 8 |
| 300 on 2 Mbit/s, seeds 8421 to 8423 | `--kbit 2000 --boot 8 --warm-up 80 --seconds 15 --stay 5` | 85; 3 s | **86, 86 and 91;** 0.7%; **2.9 to 3.2 s** |
| 36 boats that stand, seeds 8421 to 8423 | `--kbit 64 --craft 36 --km 96 96 --range-km 20 --detail 3 --boot 2 --warm-up 60 --seconds 120 --stay 40` | 30 s | 17; 8%; 18 to 28 s, among those in touch |

300 real craft that stood, six hours old, in the world `ragged`, gave 41, 1.4% and **12.4 s** from their 100th to their 170th second, in one run. Their median was 5.3 s, as in the model. That p99 includes batches that a power cut held up.
Their first 100 s had a load of 118. The model hid that, since its heads always had a landmark: without one it jammed, and showed that a craft which missed a boot's first step was sent the whole. Its ask named only its epoch's counter, by which no steps were found. That is mended.

## Open

- **Patrols miss all three targets, at the docks.** Without landings they have a load of 51 to 55, 3 to 5% on the air, and 10 to 12 s. A return after 25 minutes brings about 380 kB to one channel, most of it the settlings of the hundred craft that landed meanwhile.
  Each dock has a return in four minutes, which is 13 kbit/s before losses, and some channels hear two docks. No rule of spreading can mend that: a settling must be smaller. The duty is meant for an hour, and only windows of minutes have been measured.
- A step ends at every 64th batch, for the landmarks. That costs about a twentieth of steps and names.
- The calls of two feeds at one craft share a save, but not a step.
- In a crowded fleet of under 150, saves are further apart than heartbeats, so both go.
