# A lost disk on a radio waited for cards that it had missed

Found by the project's model of radios: among 100 craft on 500 kbit/s, an empty disk answered after 37 s, and after later changes 67.
We had blamed the one neighbour that sends everything. **That was wrong:** a trace showed that the disk was full after 14 s. The rest went on the last two or three answers to its roll call.

Each answer is one step of a card. A stream's missed step shows with the next, but a busy craft's card has no next. Only the listings found it, and while batches flow they come round about once a minute.
For 40 beats after a roll call, craft then listed as often as when batches have stopped. Two seeds went from 67 and 30 s to 15 and 19.
The cost is 2% of the channel, for 0.3%, during those beats.
`test_radios_whose_frames_collide_catch_up_in_30_s` in `tests/chaos/test_limits.py` shows it.

## It came back

Before release 0.9.0 that scenario took 61 s, where 0.8.0 took 22. The disk is full after 22 s, and the rest goes on one answer. At 33 s, that answer was on its own craft's card and at no other craft. We did not find why no neighbour had it.

| Variant | Seeds 1; 2; 3; 4, in seconds |
|---|---|
| As released | 61; 38; 20; 25 |
| The caller's card is not written before the answer, as in 0.8.0. That is unsafe | 24; 24; 21; 22 |
| The answer waits for the next tick | Over 32; over 32; 20; 23 |
| The 40 beats count only while the channel has room | 61; 42 |
| A craft speaks of its new answer for four more beats | Did not end in the time given; 39; 20; 25 |
| [Listings take 4% for 120 beats](../patches/list-more-after-a-roll-call.patch) | 32; 20 |

So the write may be the cause, or it may only move which frames collide: four seeds cannot tell. The last variant helps, but still misses 30 s, and we have not measured what it costs.

**The test then passed again, and that is luck.** Its traffic is recorded through the model, and a later fix of the seating changed that recording by a few bytes. With no change of replication, seeds 1 to 6 now take 21, 16, 17, 28, 25 and 26 s.
Before that fix, one more run took 103 s. So the cause was still there, and no test showed it.

Two more guesses were wrong. On the old recording, [having every craft say where a card with an answer is](../patches/speak-of-an-answer.patch) gave 66, 49, 20 and 23 s.
[Doing so for the caller's card](../patches/speak-of-a-roll-call.patch) seemed a cure, with six seeds under 28 s, until the control on the new recording was as good. On the old one, seed 2 still took 38 s.
Only more listings have helped: with the first of these two, they gave 30, 20, 22 and 19 s. So a word does not do for a card what a listing does, which is the lead.

## The cause, and the mend

In three of six seeds, an answer stayed for 4 to 8 s on its own card, or on one more craft. We printed every frame of one such craft. **It sent its answer once, and none of its ten neighbours took it.**
A step goes again only while the neighbours that may lack it are worth 1.3, and after one copy ten neighbours are worth less. That is right for a stream, whose readers expect the next step and speak up when it is overdue.
Nobody expects a card's step, and all hundred answers go in the same two seconds, on a channel that is half full.

The earlier patches had holders say more, for a few beats, so they could fail as the first copy had. But every craft that has the call knows which answers are due: those of all craft that it has news of.
From six beats after the call, it now asks a neighbour for such cards, eight at a time, on every beat until they have come. A neighbour that has not answered is offered the caller's card.
Craft that are off are silent, so a roll call that awaits them for hours costs nothing. The faster listings after a roll call are gone, with their 2% of the channel.

| Seconds until the empty disk answers, one run each | Seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 21 | 16 | 17 | 28 | 25 | 26 |
| With the asks | 19 | 16 | 15 | 20 | 16 | 23 |

`tests/replication/test_slow_radios.py` loses every copy of one answer, and all listings. The roll call did not end in its 6 s before, and now does.
