# A power cut on radios

## The problem

After a power cut, [300 real craft](three-hundred-real-craft.md) on 300 kbit/s agreed in 42 to 50 s, and the model in 23 to 26. The promise is 30.
We guessed that the model lacked only the calls that sensors repeat. That was half of it.

## What real craft sent

We recorded and opened every frame of one real run (`ragged`, three hours old, seed 113102), which took 51 s. Other work loaded its machine.

| In the 45 s after the first boot | How many | Bytes sent by all, without names | In the model |
|---|---|---|---|
| Changes of a card's loss and lag | 818 | 1.3 MB | None |
| Whole cards | 786 versions | 1.3 MB | 300, without their address |
| Steps of repeated calls, of 27 B for the first and 16 for the others | 376 | 1.3 MB | None |

**The first row feeds on itself.** Catching up loses frames, each craft says so on its card, and all relay that.
A repeated call also sends its keepers a piece of 250 to 500 B. The client repeats one call, and the rest once that is saved, so there are two saves with a pause between them.

`bench` starts its clock once it has forked the last process. So it counts the boots, which take 0.2 s of a core each and more with a log to apply, and all the repeated calls.
On that loaded machine the first frames were spread over 16 s. We left the clock alone.

The model now has real cards, the client's repeats, and boots over 5 s. It then had not agreed after 60 s.
It is harsher than the real run, since its batches have 150 rows for 85, and every craft has calls in doubt.

## What each change gains

These are single runs of `benchmarks/air_model.py cut --kbit 300 --loss 0.1`, on seed 1 or 2. Each row includes those above it. The last few pairs of craft and stream vary by 5 s between runs of one design.

| Change | All agree, s | All but 3% of the pairs, s | Busiest channel, kB |
|---|---|---|---|
| Before | Over 60 | 52 | 1,235 |
| Loss and lag are shown only once they have lasted 40 s | 56 | 46 | 1,030 |
| The chain implies the next repeated call, which takes one byte for 15. The keepers of the last boot are used at once, and not after 4.5 s | Over 40 | 26 | 632 |
| A card with nothing new waits | 30, 30 | 21, 21 | 458, 436 |
| The repeated calls have no pause between their saves. Cards wait only until the channel has been calm for 10 s | 33 | 20 | 467 |

The last row gains little here. With it, 70 craft still had a call in doubt after 12 s, for 88.

| Tried, and dropped | Result |
|---|---|
| The client repeats all calls at once | 39 and 32 s. Saves end 2 s sooner as a rule, but the slowest no sooner, and other clients would not do it |
| No words for overdue steps | 30 s |
| Fewer copies of each step | 32 s |
| No pause between any saves on a full channel | 36 s |
| No hails in the first 10 or 15 s, so that saves go first | 28 and 30 s, and every first answer is later |
| The same, and borrowing only up to half of the channel | 32 s |

## What is left

The bulk is over by 20 s. The tail is one craft in a hundred whose save of 500 to 1,200 B is lost five times or more, and whose last step then takes 5 s to cross the fleet.

**300 real craft were not run again after these changes,** so the 30 s are not shown. On the fresh seed 4 the model took 28 s, and 29 with `--duty 0.028`. In the model, with real cards, a partition's heal took 30 s on seed 3.
[Offers between beats](the-last-seconds-of-agreement.md), with three times the listings, took 34 s there.

On the same code, 36 new boats on 64 kbit/s agreed 26.5 and 25.3 s after their last input, for 30.5 and 36.1 on a busier machine.
That is 56 and 53 s after they were gathered: their sensors first spend 30 s on what they had held while alone.

Among patrols, a heal is bound by the channel. Its border carries 200 leaps of about 480 B seven times over, which is 670 kB. At 45% of 300 kbit/s, that takes 40 s.
Leaving 8 s for the last step to cross the fleet, 30 s need **540 kbit/s**. That is arithmetic; the model took 25 s on 600.
