# Passing leaps on

## The problem

After ten minutes apart, 300 day-old patrols on 300 kbit/s needed 44 s to agree, and 37 once bodies were coded more tightly. A new fleet needed 68. The promise is 30.
[Two earlier attempts](the-last-seconds-of-agreement.md) had found that no schedule matters much, and that only smaller leaps help.
With the rules below the day-old fleet takes 29 to 31 s, so **it lies at the limit, and a new fleet still misses it.**

Figures are from `benchmarks/air_model.py heal --kbit 300 --loss 0.1 --motion patrol --boot 10 --warm-up 25 --kbit-from 25 --up-s 1500 --tape-s 2400 --seed 11`, in the world `fields12`.
We pickled the fleet at the moment of the heal, and tried each rule from there. Each figure is one run, and like runs differ by 2 s.

A run takes two minutes, so rules were first tried in [a sketch](patches/a-sketch-of-a-heal.patch). It has the same channel and five real sets of places, with leaps as bits, and takes a seventh of a second.
With the old rules it gave 30.5 s for leaps of 265 bytes, and 1.8 new readers for each sending, as the model does.

## The floor

200 craft are on. Each has 8.3 neighbours, and the fleet is 15 hops wide. Each lacks 150 leaps, which one sender could deliver in 1.3 s.
An oracle that knows what everybody holds, and chooses senders that never collide, needs 32 sendings of each leap. These figures of the sketch include 2.5 s to meet.

| Seconds, by the bytes of a leap | 265 | 375 | 500 |
|---|---|---|---|
| The oracle | 8 | 10 | 13 |
| The old rules | 30 | 41 | 48 |

So the channel allows a quarter of the time. The old rules sent each leap 56 times, and a reader that lacked it got 60% of those. Most of the rest is time in which a tutor has nothing to send, or may not.

**The border is not the limit,** as we had believed. After 11 s, 274 of 300 streams had crossed it, but only 28% of the pairs of craft and stream were level. A flood in one direction alone took 21 s, for 22 in both.
The limit is the rate at which any part of the fleet passes bytes on: about 3.4 kB/s with today's rules.

## What the sketch said

| Rule | 300 bytes, s | 500 bytes, s | Verdict |
|---|---|---|---|
| The old rules | 33 (interpolated) | 48 | |
| A tutor sends a *train* of frames, and then pauses | | 38 to 44 | Taken |
| That, with nearer tutors and no limit on load | 25 | 32 | Taken, with a limit |
| And four offers of each leap, for two; or wider windows; or asks for what the tutor has asked for | 25 | | No |
| And asks and offers of one byte, for four | 23 to 24 | | No |
| And each frame has a bitmap of what its sender holds, but asks stay | 23 | 30 | |
| **And the tutor sends whatever its pupil's bitmap lacks** | **21** | 29 | Taken |
| The same without trains | 22 | 37 | |
| Unasked leaps without the bitmap | 33 to 40 | | No: lost offers cause repeats without end |
| Asks as soon as a leap is offered | 31 | | No |
| An ask reserves the channel for its answer (MACA by invitation) | | 52 | No |
| A request and a clearance before each train (MACA), with the bitmap | | 29 | No. It has a quarter less air time, but is no faster |

With leaps of 375 bytes and the bitmap, trains took 25 s. Slots on a common clock, won by a hash among the active tutors within two hops (NAMA), took 27 s if all knew at once who is active, and 33 if that news was a beat old.
They took 21 only with knowledge that no craft can have. Keeping silent during a neighbour's train gained 1 to 2 s, but needs a field in every frame. Pausing longer beside a full channel lost 1 to 2 s.

Trains help since a frame is lost if any part of it overlaps another. At 55% of the time, with gaps shorter than a frame, a sender spoils every long frame of a hidden one. In trains it spoils a little over 55%.

## The design

1. **A pupil is presumed to stand where its tutor stood.** Each frame names the streams on which its sender has lately leapt, and its tutor. That replaces two offers and several asks of each leap, and no lost frame leaves a tutor idle.
   A pupil that is further behind cannot use such a leap, and asks for it as before.
2. **Trains,** once nobody near is saving. Beats no longer wait for a tutor's turn, since they carry its asks.
3. **An ask that follows its answer within 0.4 beats has crossed it,** and is ignored.
4. **A tutor is better if it disturbs few others.** Its appeal goes by the fourth power of the neighbours that it shares with the pupil, over the cube of all that it has.

## What each change gained in the model

Leaps had 375 bytes in these runs. At the start, 30,000 pairs of craft and stream are far behind.

| Rules | Pairs far behind after 16 s | Agreement, s |
|---|---|---|
| The old ones | 18,500 | 44 |
| Trains alone | 17,300 | 39 |
| Passing on alone, with nearer tutors | 16,500 | Not run |
| Both | 14,800 | 40; all leaps had crossed by 36 |

That last run had trains beside saves too, and one save took 23 s. So trains now wait until nobody near is saving.

With leaps of 293 bytes, the old rules took 37 s, and drafts of the new ones 29 to 33. These did not help:

| Draft | Result |
|---|---|
| Turns of 0.7 or 1.7 times a train for each other tutor, for 1.2 | 33 s; 35 s |
| No limit on load but 80% | 30 and 31 s, but eight craft in one place then left only a sixth of their channel free |
| Beats wait while a neighbour's train passes | Half a second sooner, which is within the noise |
| Cards wait for the leaps | Nothing |
| Longer trains, which begin sooner after the last save | Nothing |

**A wrong guess.** We took a stream that had not moved lately for one that a craft lacks. So the streams of craft that were off went back over the border to those that had sent them, and 11% of all sendings were in vain.
A craft now needs no leap of a stream that it has sent, or on which it has seen another craft far behind. That left 7%.

## Results

These have the final rules, and each figure is one run. Seed 13 is that of `tests/chaos/test_limits.py`, and the others are fresh. The earlier figures are from other commits, so they include the gains of smaller bodies and rarer settlings.

| Case | Bytes of a leap | Earlier, s | Now, s |
|---|---|---|---|
| `heal`, `fields12`, a day old, seed 185601 | 295 | About 50 | 30 |
| `heal`, `mixed`, three hours old, seed 13 | 209 | 30 to 34 | 26 and 27 |
| `back`, the same | 290 | 30 | 22 and 20 |
| `cut --duty 0.028`, the same | | 24 | 19 |
| `heal`, `mixed`, new, seed 13 | | 52 | **47** |
| `back`, `fields12`, a day old, seed 185602 | | 69 | 26 |
| `stop`, the same | | 37 | 11 |

Drafts took about **60 s** for a new fleet in `fields12`, whose leaps have 790 bytes, and 30 to **33 s** for `back` there. The old rules took 31 s for that `back` on seed 11, so a return of many gained nothing from these rules. The busiest channel of a heal carries a tenth more bytes than before.

## Returns

A patrol that returns needs 200 leaps of about 450 bytes, which is 90 kB. Two traced returns were sent 1.13 and 1.24 copies of each, where the loss of a tenth forces 1.11. Asks were 4 kB. **So the cost of a return is the size of its leaps,** and nothing here lowered it.

A tutor's frames can hide steps from craft nearby, so we tried slower tutors, with six returns at once while batches flowed.

| A tutor's share of the time | Until a craft answers, s | Until a batch is everywhere, p99, s |
|---|---|---|
| 55%, as before and now | 10 to 17 | 10.3 |
| 45%, in short trains | 12 to 15 | 10.4 |
| 33%, in short trains | 13 to 21 | 10.4 |
| 33% | 14 to 18 | 10.9 |

Among 12 boats on 64 kbit/s, a third of which return for wholes of 12 kB, answers trailed by 19 to 78 s over five seeds, and now by 10 to 31 s. Tutors at 38% gave 8 to 56 s.

## What is left

- **A heal takes about 12 s, and one more for each 16 bytes of a leap.** So 22 s needs leaps of about 160 bytes, and a new fleet needs them under 300, for 790.
- **The tail is often one late save.** A craft in a full channel changes its keepers, or a craft that boots must send its whole head to them, and that takes over 20 s. Its batch must then still cross the fleet.
- A reader that lacks a leap gets under half of its sendings. Random linear network coding would make most of the others useful, and might halve the time by our estimate. It needs all craft to code over the same bytes, which passing on nearly gives. It was not tried.
- None of this has run on real craft, or with the ten minutes really run (`part`).
