# A budget of detail

## The problem

Every craft relays every review. A new stream publishes 7 to 12 bytes a second in its first minute, and all streams of a new fleet do so in the
same few seconds. In a model of 300 craft on 300 kbit/s, a cold start without a budget fell 149 s behind, and with one 21 s.

## Options

`benchmarks/budget.py` folds 48 craft's batches once, and publishes them under each rule. All but the last have 3 bytes a second, which is the share of one
of 300 craft on 300 kbit/s. Each cell gives the right patterns and the RMSE in m/s, in the worlds `fields12` (12 patterns), `mixed` (8) and `patrol` (8), seed 8801.

| Rule | At 60 s | At 120 s | At 180 s |
|---|---|---|---|
| No budget | 12, 8, 8; 0.27, 0.13, 0.16 | All; 0.17, 0.13, 0.11 | All; 0.16, 0.10, 0.08 |
| A review waits until the credit covers it | None; 92 to 100% unanswered | 0, 1, 0 | 0, 8, 1 |
| A review goes, and is paid for afterwards | All, and a false one; 0.52, 0.24, 0.24 | All; 0.20, 0.12, 0.11 | All; 0.16, 0.10, 0.10 |
| **The same, with a first debt of up to 150 bytes** | All; 0.27, 0.22, 0.15 | All; 0.24, 0.12, 0.24 | All; 0.18, 0.10, 0.12 |
| With up to 360 bytes | 5, 3, 2; a quarter unanswered | All; 0.23, 0.12, 0.16 | All; 0.18, 0.10, 0.11 |
| With up to 150, and 6 bytes a second | 12, 6, 8; 0.27, 0.28, 0.16 | All; 0.28, 0.12, 0.11 | All; 0.14, 0.10, 0.09 |

**Saving up first was the wrong guess,** though `publish` was written for it. A young stream's pending review grows about as fast as its credit,
so it publishes nothing for minutes: `fields12` still had no right pattern at 300 s. Paying afterwards cannot starve, and needs no trial review at each batch.

The first debt is there for the channel, and not for the map: without it, 300 first reviews fall into the same second. It spreads them over 50 s.

Only reviews are charged. Counts must go anyway, and uneven batches could otherwise use up the whole budget.

From 300 s on, the chosen rule's RMSE was within 5% of that without a budget in all three worlds.

## The price, on a fresh seed

`python benchmarks/budget.py KIND 8802` gives the RMSE with the budget over that without. At no time were fewer patterns right.

| World | 60 s | 120 s | 180 s | 300 s | 600 s |
|---|---|---|---|---|---|
| `fields12` | 1.19 | 1.55 | 1.14 | 1.01 | 1.02 |
| `harbour` | 1.69 | 1.00 | 1.12 | 1.03 | 1.00 |
| `patrol` | 1.08 | 1.07 | 1.02 | 0.92 | 0.99 |

## The rate was twice too high

That budget had not been run on the colliding channel. There, 300 new craft were over 99 s behind throughout their first two minutes. The figures below are from `benchmarks/air_model.py cold --kbit 300 --loss 0.1`, one run each.

**The first minute was not the reviews' fault:** with none at all, the channel was full for 80 s. A first save carried its fine body twice, and so went in pieces to each keeper in turn. Each new head and card was flooded by itself, at 100 bytes.
With those repaired in the protocol, and no reviews, the channel is full for 30 s, and then carries 41 kbit/s.

The budget had allowed for four relays in range. With losses the busiest channel carries nine copies, and twelve once it is full. At 2.5 bytes a second, reviews took 60 to 78 kbit/s, and freshness was over 99 s, whether they were whole or held 20 or 32 cells.
So a craft can have 1.5 bytes a second, or 400 bytes in the first five minutes. A first review in `fields12` takes 390 bytes after 8 s, and 750 after 150.

## What to send first

Each of 36 craft published once, at a random time from 40 to 280 s. These are the patterns right and listed at 300 s, and the RMSE, in three draws.

| `fields12`, seed 31 | Bytes | Right of listed | RMSE |
|---|---|---|---|
| Every cell | 680 | 12 of 12 | 0.12 to 0.13 |
| The 20 fullest, spread over the pieces | 310 | 4 to 7 of about 30 | 0.43 to 0.59 |
| The 32 fullest | 400 | 11 or 12 of 12 to 16 | 0.14 to 0.17 |
| **One cell for each piece, with its whole moments** | 260 | 12 of 12 | 0.15 to 0.17 |

**Sending the fullest cells first was the wrong guess.** A piece then seems smaller than it is, and no longer reaches its neighbours. The join reads only a piece's moments, so one cell, its *sketch*, tells it all.
Sketches alone double the error in lanes (0.22 for 0.11 in `patrol`), but lanes have few cells. So half of a review's 24 cells go to new pieces, and those that fit are sent in full.
Bounding every review matters too. Unbounded at this rate, each had grown to over 600 bytes by the time that the last was paid for.

The rate falls to a tenth as the fullest channel nearby goes from 40 to 50%. That holds all but ten reviews out of the first 30 s, and makes way for a heal.
The first debt is now a random part of the first review's own price, so that an old craft which reboots waits for seconds, and not for minutes.

**We first scored only patterns and velocities, and missed two faults.** A reader kept a cell's density to its square, which a sketch's rows pass, so density erred by 1.5 of its mean for 0.37.
And a patrol's piece is 7 km wide, so its sketch was not offered at the rim: `overlap` erred by 1.1 m/s. Larger sketches coarsened the whole pattern's knots (0.16 for 0.14 in `fields12`).
Now a sketch's density has no square, and only pieces within 1,200 m RMS are sketched, which gave 0.27 to 0.40 there.

## The cold start

300 craft with bodies of `fields12`, in the model. No real fleet is in these figures.

| | Target | Reached |
|---|---|---|
| Jam | None | None. Every batch is saved. The busiest channel has 87 kbit/s over five minutes, and 190 in its worst 10 s |
| Fresh, p99, over the first five minutes | 25 s | 23 and 20 s (seeds 110102 and 110103). The batches of the first 10 s alone take 28 to 37 s, and from the 30th second 9 to 15 |
| On the air, over the first hour | 2.8% | **Probably missed.** 3.0 and 3.1% over five minutes, and 3.2% at an age of ten. The whole hour was not run. Without reviews it is 1.4% |
| Every craft is in every map | 300 s | By 240 s (seed 110101) |

3% of first saves take 21 to 34 s. Such a letter has 550 bytes, and meets the flood of new heads. Nearer keepers did not help. Less borrowing of air time took it to 16 s, but left heads unspread at 32 s.
Its acknowledgement goes only once, where that of any later save goes twice; that was not tried.

The price is that of 30 kinds of world at 300 s, with 30 craft, seed 110107, and reviews held for the first 30 s:

| | Exact sets | RMSE, m/s | Coverage of `mean_cov` |
|---|---|---|---|
| No budget | 26 | 0.113 | 0.99 |
| The old budget, had the channel carried it | 24 | 0.119 | 0.99 |
| **This one** | 26 | 0.135 | 0.98 |

**So a large new fleet on a narrow radio answers worse for a while.** `overlap` had four times the error, where a pattern was not yet offered. `tide` had 2.6 times, since pulses wait with the cells, and on another seed its `mean_cov` covered only 0.54.
At 900 s (seed 110106), `patrol`, `overlap`, `harbour` and `tide` were within 9% of no budget. `fields12` still had half its pieces as sketches, 1.5 times the error, and a thirteenth pattern; on seed 31 it had lost nothing.
Giving more of each review to new cells changed little. A rate of 1.15 would meet the duty, and would make all this worse.
