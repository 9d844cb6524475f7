# The join in Python, on real harbours, with ids that last

**Problem.** The join was 880 lines of Cython with 39 constants whose fitting script was gone. On the
New York week it listed 100 patterns, some on both sides of Manhattan, and half of the rows changed id
each day. In the demo's first minute an id flipped between two lanes.

## Method

`scripts/fit_join.py` records bodies once, gives each row to its likeliest component, and scores a
grouping with no posterior: about 500 maps in 10 CPU seconds. The maps were all kinds of world at 12 to
300 craft (seeds 1 to 9, and 51), the scenes of the tests, twelve demo worlds (with the default one),
and `Estuary`, an invented harbour of tugs and stopping ferries, built so that the fit need not see New
York. The 300-craft worlds were mostly on 0.2.0's pieces. The constants are midway between two runs of its
evolution strategy.

New York is not innocent, though. Its pictures suggested ripeness and seating. One early run, whose
result the others started from, included its first four days. And `PASSES`, `SHORTEST_M` and `LOYALTY`
were set with the whole week in view.

## What was tried

Exact sets are of 488 maps on 0.2.0's pieces. New York is the mean of seven maps at 6 to 300 craft,
without adoption: patterns, and the share of track apart from its main stretch.

| Join | Exact | New York |
|---|---|---|
| 0.2.0 | 369 | 79, 0.121 |
| Open sides for the rules on corners and forks; far links only between facing ends | 316 | 60, 0.173 |
| Far links, for and against, between all pieces with an open side | 357 | 82, 0.133 |
| That without trials of seams | 368 | 83, 0.132 |
| With slack in speed and course for old pieces | 295 | 87, 0.080 |
| Fifty-one constants, fitted on worlds and `Estuary` alone | 385 | 61, 0.041 |
| Ripeness by age, fewer constants, fitted with four days of New York too | 387 | 49, 0.022 |

I expected a harbour to need looser matches. It needed shorter reach, since a gap that a week of
vessels never crossed is land, and it needed the second seating. Looser matches only joined fields.
Taking one rule at a time out of the 385:

| Without | Exact | New York | Kept |
|---|---|---|---|
| Far links beyond facing ends | 337 | 49, 0.118 | Yes |
| Corners | 357 | 65, 0.015 | Yes |
| Slack for curvature | 368 | 65, 0.071 | Yes |
| The cost of differing density | 379 | 60, 0.054 | Yes |
| Forks | 382 | 60, 0.042 | Yes |
| Seating at a busier group | 383 | 72, 0.041 | Yes |
| The cost of an empty gap | 385 | 54, 0.130 | Yes |
| Each of: heavy tails, flux, width, faint pieces, a best score, opposed conflicts, a fast tail | 382 to 387 | Mostly the same | No |

Trials of seams looked useless on those maps, and I dropped them. On 98 worlds of pieces drawn from twelve
fields, 53 then had a split field, and 22 with the trials back. After fitting it is 10, against 2 for 0.2.0.

There are 49 named constants with those of listing and grouping, about as many as before.
Seating has a price: a fork's rarer arm, or a like lane on the same water, is sometimes taken in.

## Ids

| Loyalty, nats | Ids kept a day later: `Estuary`, New York | Patterns in New York |
|---|---|---|
| 0: only the vote | 0.72, 0.66 | 41 |
| 6 | 0.78, 0.77 | 44 |
| 20 | 0.81, 0.82 | 39 |
| 50 | 0.89, 0.88 | 37 |

The vote alone is not enough: the groups themselves must hold. But loyalty also keeps mistakes, so it
starts at nothing and grows over hours. Different ids never count against a link, or the two sides
of a partition might stay apart. So patterns merge more readily than they split, and New York ends with 22
when fed by days and 35 when fed at once. Fed by days, the southbound ferry and the westbound Kill Van Kull
were one pattern in that run, and the second day kept 0.67 of the ids; the later days kept 0.84 to 0.98.

Adoption is a fuse from nothing on the save's path, once in ten minutes. A background fuse could be
late for the next day's first batch, which is the one that matters.

## A young map's flicker

| Twelve demo worlds, seconds 7 to 60 | Seconds with a false event |
|---|---|
| First fit | 56 |
| Adoption every 4 s, loyalty 20 | 39 |
| No adoption, on a later publisher | 41 |
| Each cell given one more pass in its piece's shape | 20 |
| On a later publisher still | 35 |
| Half a pass allowed in listing; adoption every 6 s; loyalty over gaps that already count for (7dfcb24) | 13 |
| **The same, with no loyalty while young** | 28 |

I blamed near ties, and hysteresis did little. A plot showed the cause: one coarse cell stood at its first
second's weight while its neighbour had twenty, so every publication moved the piece. Once that was gone,
hysteresis did mend the rest. Loyalty over all gaps gave 10, but nothing young could split, and exact sets
fell from 37 of 48 to 34.

Then the side-by-side run showed what any young loyalty costs. On 46 worlds of 30 craft, exact sets
fell from 38 to 33 and the RMSE rose from 0.148 to 0.183 m/s, where 0.2.0 has 36 and 0.157: the mistakes of the
first seconds stayed. A right map matters more than a still one, so early adoption only votes on ids.
That run's seeds, 901 and 902, thus took part in this one choice. In the last real demo no id changed lanes,
but one lane was listed in two parts for a second, and three fragments were listed in the first two seconds.

## Cost

| 300 craft, `fields12`, from decoded bodies, on a busy machine | ms |
|---|---|
| First version: 115,000 pairs | 200 |
| No opposed pairs, a shorter reach, a search without branches, `take` for indexing | 47 to 66 |
| A field's edge compared only with far pieces that are like it | 32 |

The three native loops are 95 lines. The search for neighbours, now 5 ms, would be a dense pass over 6.6
million pairs in numpy; the two loops of the linkage take 5 ms, and one is sequential by nature. I did not time
numpy versions of them.

I first dropped 0.2.0's [incremental links](incremental-fuse.md), guessing that they would save a quarter.
In a real fleet a read then took 180 ms, and reads that come every 200 ms queued for seconds. Remembering
unchanged pairs, and describing patterns only when asked, took a whole warm fuse from 62 to 33 ms on one
recording (805c4ee); the benchmark's world gives 35 to 62, by the machine's mood. The aim of 20 is missed.
Over half of what is left is the linkage and its trials, which still visit every link. Fewer sweeps doubled
the split fields (21 of 98 for 11).

## Opposed pieces

Their conflict made no difference on the recorded maps, so I dropped it for speed. But those maps had no
adoption. With it, one New York run joined both ways of Kill Van Kull through a chain of turns, and loyalty
kept them so. The conflict is back, for about a tenth more time.

New York's figures move with any small change. Over the last runs with all vessels, the share apart was
0.002 to 0.043, the patterns 32 to 49 when fed at once, and the worst day's ids kept 0.67 to 0.83. The last
gave 44 patterns and 0.042 at once, and by days 0.031, with 0.83 to 0.98 of the ids.

## Elsewhere

One split each, 30 craft, fed by days, never tuned on. Thin traffic stays poor.

| | Patterns | Stays | Sails | Apart | Ids kept |
|---|---|---|---|---|---|
| New York, an hour of June 2020 | 15 | 0.62 | 0.47 | 0.38 | |
| Virginia Beach, three days | 15 | 0.53 | 0.55 | 0.10 | 0.70, 0.49 |
