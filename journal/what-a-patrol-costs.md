# What a patrol's body costs

## The problem

On [the model's recordings](frames-that-stand-alone.md), a day-old patrol took 5.7 bytes a second in steps, and a leap of 2,200 bytes over 25 minutes. A craft that returned needed 500 kB.
Each save also took two fine differences to the keepers: the head's, and that of the boot's piece.

We expected to redesign the body, with larger cells or with [deposits by water](#not-built). First we ran a true day: a batch every second, on real sorties, in `fields12` at seed 5.
That takes six minutes of one core for each craft.

## Most of it was the ageing

| Cells after two hours, in four sectors | | | | |
|---|---|---|---|---|
| A batch every second: the truth | 387 | 375 | 403 | 528 |
| Aged, with a row every 10 s | 640 | 741 | 919 | 912 |
| With a row every 4 s, for 1.4 times the work | 396 | 494 | 431 | 565 |
| **Every 10 s, and splits allow for chance** | 383 | 348 | 381 | 487 |

A split was judged by passes, however few the rows. At 11 m/s and 10 s, a cell of 256 m has two rows for each pass, so four Gaussians fitted their noise, and then each quarter split again.
Four have about 26 more parameters of velocity than one, so chance gains 13 nats over all the rows. A split must now gain that besides. The world `slow` has 2% less error for it, and 7% fewer bytes.

**Applied to every sensor, that cost New York's AIS 0.035 nats a row.** Those reports are sparse but exact, and small cells are right for them. So it holds only where the sensor shows noise of over 1/16 m/s.
With that and all else here, the week scores -4.077 for -4.072 (seed 110103).

The recordings also flew for 24 hours without a rest, and began from a fresh coarse body. They now have real sorties.
The true day found [a bug](bugs/every-row-an-atom.md) too, which made busy sectors grow without end.

**The ageing still overstates a leap.** Its rows hold a twentieth of the information on slopes within tracks, so slopes go on changing as in a younger stream: 66 cells are sent in 25 minutes, against a true 35.
Its cells and wholes are right. It needs no budget, since a day-old patrol stays within that.

## Fewer bits for the same statistics

We counted the bits of each of the codec's models. Of 157 bytes in a piece's difference over three batches, about 50 went on weights.
These had 32 steps to an octave, and a remainder of -1, 0 or 1 for the promised 0.54%. It changed three times in each step, and each change also recoded how many bits the remainders use.

| Bytes, means of a first sortie | Piece, three batches |
|---|---|
| Before | 157 |
| The same, with the best priors | 147 |
| No remainder, so within 1.1%, with the best priors | 99 |
| Weights within 4.4% and velocities within 1/32 m/s, with the best priors | 77 |
| As rough as a coarse cell, with the best priors | 55 |

**Weights now have 64 steps, and no such remainder,** which keeps the bound. A changed cell's grain is expected to stay, and no longer to be that of the cell before it.
The last two rows were not built. A piece is added to a head twenty times its size, so the total would have kept its bound, but a lane that only that boot had seen would not.

The priors had been fitted to streams of at most 40 minutes, which never fill their 64 stays. Fitting day-old ones too took the stays in a leap from 190 bytes to 120.

## Results

Bytes of day-old streams, with uneven batches. Rows of seed 110104 are means of four sectors, with four batches in a step. The first two rows have two and three batches in a fine step.

| | Pieces | Cells | Steps, a second | Fine step | Whole | Leap over 25 minutes |
|---|---|---|---|---|---|---|
| `fields12`, patrol: the old recordings | | | 5.7 | 115 | 4,600 | 2,200 |
| A true day, before these changes, seed 5 | 20 | 520 | | 45 | 5,600 | 470 |
| **A true day, after them,** seed 110104 | 28 | 630 | 1.4 | 48 | 6,900 | **460 to 545** |
| The same world, aged | 24 | 620 | 1.3 | 40 | 6,400 | 590 |
| Standing, aged | 16 | 160 | 0.7 | 24 | 1,800 | 130 |
| Another sector at each sortie, aged | 138 | 3,100 | 5.4 | 130 | 31,000 | 3,900, or 1,500 under the budget |
| `mixed`, patrol, aged | 13 | 210 | 0.8 | 22 | 2,700 | 260 |
| `mixed`, another sector at each sortie, aged | 72 | 1,800 | 2.5 | 70 | 17,000 | 1,100 |

The aim was a leap under 500 bytes. The hardest world is at it, and not under it.

A patrol levels off. Two true sectors had 570 cells after two hours, 705 after eight, 745 after 16 and 785 after 24, and their wholes 5.3, 7.1, 7.7 and 8.1 kB.
**A craft that roams levels off only at the limit on cells,** which it reaches within eight hours in `fields12`: its whole takes 26, 31 and 34 kB after 8, 24 and 72 hours. Its cells then grow larger.
Those runs had 48 sectors, and not 300. Its reviews need more than the budget of a narrow radio allows.

On the 29 kinds whose craft stand (seeds 110101 and 110102), these changes together leave 54 exact sets of 58, as before, and an RMSE of 0.128 for 0.129. That run allowed for chance at every sensor.

## Not built

- **Deposits.** In a prototype, each sortie was added to summaries of 2 km tiles, which ended all growth: after eight hours, roaming craft had 33 kB for 472. But wrong merges became permanent, new lanes were listed a minute later, and the present was wrong.
  Craft that keep to a sector do not need it. Those that roam still do.
- **Cells of 2 km for a patrol.** It watches seven times a standing craft's water, and that is why it has four times the cells. [Sketches](a-budget-of-detail.md) show the price of larger ones: twice the error in lanes.
- **A wider dead-band for full cells.** Cells are under half of a leap, and it would cost accuracy.
- No part of the body could go. The remainders that are left keep a mend within its bounds.
