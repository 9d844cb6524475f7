# Passing leaps on

## The problem

After ten minutes apart, 300 day-old patrols on 300 kbit/s needed 44 s to agree, and 37 once bodies were coded more tightly. A new fleet needed 68. The promise is 30.
[Two earlier attempts](the-last-seconds-of-agreement.md) had found that no schedule matters much, and that only smaller leaps help.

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

Leaps have 300 bytes in the first column, and 500 in the second.

| Rule | Seconds | | |
|---|---|---|---|
| The old rules | about 33 | 48 | |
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
