# Swaps, slices and false pieces

**Problem.** After [the last work](two-lanes-in-one-piece.md), 79 of 87 simulated worlds had exactly the right patterns, for an aim of 80. One move was untried: to swap two lanes' ends at a shallow crossing.

The trials join recorded pieces again. Constants were chosen on 574 worlds, mostly of the hardest kinds. Another 154, with one scan in five, were recorded later as a check. About half of those were in view when the last two small changes were chosen.

## The swap cannot be a move

A move helps only if the truth has a higher sum of links than what was found. In 43 wrong worlds, giving each piece its true lane was exact. The truth had the higher sum in four of them, and the lower in 34.
So the search was good enough, and the sum was wrong. It rewards every pair that fits, and at a shallow crossing all four ends do. It does not know that a lane goes on in only one of them.

| Design, on the first 550 or so | Exact | Wrong lanes |
|---|---|---|
| Before | 479 | 185 |
| Match heads to tails one to one, and add 2, 5 or 12 nats to each match | 476, 472, 474 | 186, 196, 195 |
| Begin the linking from the matched chains | 475 | 183 |
| Take 2 nats from all pieces abreast | 478 | 181 |
| Take 3 or 7 from those of one craft | 478, 479 | 186, 183 |
| **Count each match's own odds again, less its misfits of flux and width** | 482 | 174 |

A fixed bonus mends swaps, but joins as many lanes that meet by chance. The kept rule takes pairs that are each other's best, which needs no solver.
Flux and width had been no help in the odds of all pairs. Here they only choose among a piece's few ways on.

## What each kept change gains alone

| Change | Exact of 574 | Wrong lanes | Exact of the later 154 | Wrong lanes |
|---|---|---|---|---|
| Before | 495 | 188 | | |
| Pieces of four vessels or fewer have sides too, and so are sought as ends | 496 | 186 | 129 | 66 |
| That, and successors | 500 | 177 | 130 | 59 |
| That, and slices | 501 | 180 | 129 | 67 |
| That, and false pieces | 497 | 183 | 129 | 66 |
| That, and an end stays loose until its group goes 1.5 half lengths beyond, for 1 | 499 | 180 | 129 | 66 |
| **All** | **509** | **163** | **130** | **60** |

So much of the gain does not show on the later worlds. They have fewer of the faults that were mended: eight worlds of `spread`, all right before, and none of `radar`.

**Slices.** `spread` had a lane in a fast and a slow half in 8 worlds of 30. No pair of pieces tells that from two lanes, but one group lies wholly on the other. Without the test of width, new lanes within a field were taken in.
Without the limit of age, two of twelve lanes in one sector were joined after four hours, and a test failed.

**False pieces.** `radar` listed a scrap in 3 worlds of 15. Each was 10 to 16 chains of false returns, of under 20 rows where vessels had over 100. Their courses spread by 0.19 to 0.31 radians, and hardly any true piece's by over 0.15.
Such pieces also fitted any real pattern, and were joined to those.

## What did not pay

- A lenient match of facing ends, by geometry alone, gained 3 of 480. The looser ends gain as much with one constant.
- Linking lengthwise first gained one. Linking afresh all groups that touch across open water gained none, or lost up to four.
- An evolution strategy on 20 constants gave 505 to 509 for 505, on the worlds of its fit.
- A heavier weight on density between busy pieces mended up to seven worlds, and broke six.
- A credit of 14 nats at the origin, for 11, gave 423 of 480 for 421.

## Result

**The aim was missed by one again.** Seeds 112101 to 112103 were scored once, after all tuning. A first run was stopped unread after a dozen worlds, to mend a failing test. 0.6.0 was given the same worlds.

| | 0.6.0 | Now |
|---|---|---|
| Exact sets of 87 | 71 | **79** |
| RMSE, m/s | 0.145 | 0.136 |
| Bytes a step | 2.9 | 3.2 |

So one world in eleven has a wrong pattern, and 12 of 767 true patterns have no right partner. The join was not run on these seeds without this work, so its share of the gain is not known.
Five of the eight wrong worlds have joined or swapped lanes, two a pattern in parts, and one a scrap. Three are of `harbour` and two of `many`.
Three things are worse than in 0.6.0. `untracked` lost a set, to that scrap. `hub` gained a set, but errs by 0.253 m/s for 0.215. A step of `offsets` takes 5.5 bytes for 3.9.
On one split of New York, the join's changes leave the unseen vessels' score as it was. Craft that move and the next half hour were not scored again.

What is left is mostly beyond the join: in 11 of the 24 wrong later worlds, even each piece's true lane is not exact. The likeliest gain is for a short busy lane within a thin one of the same speed.

## Scored again

After the later changes to weights, dating and the body, seeds 114101 to 114103 were scored once.

| | 0.6.0 | Now |
|---|---|---|
| Exact sets of 87 | 71 | **79** |
| True patterns matched, of 757 | 721 | 743 |
| RMSE, m/s | 0.152 | 0.133 |
| Bytes a step | 2.9 | 3.3 |

`untracked` and `hub` are now better than in 0.6.0, so their earlier losses look like chance. Three other kinds lost a set each: `opposed`, `many` and `harbour`. One world of `opposed` joins two lanes, and the kind errs by 0.166 m/s for 0.089.
Only the cost has been worse on both sets of seeds: a step of `offsets` again takes 5.5 bytes for 3.9.

`slow` has 15 to 20% too few vessels after 200 s. A track's first row weighs a second until the craft has seen some vessel twice, and on one lane that loses one scan of six.
The watch's own `seconds` might serve for that scan, which was not tried.

## A short busy lane within a thin one

This last lead gained nothing. All 728 recorded worlds were joined again, and a difference of three is noise.

| Design | Exact | Wrong lanes | Worlds mended, broken |
|---|---|---|---|
| **As it is** | 639 | 223 | |
| Part a group whose pieces' fluxes fall into two sets, 3.5, 4.5 or 6 times apart | 571, 609, 633 | 317, 251, 228 | At best 0, 6 |
| The same by density | 563, 627, 638 | 361, 242, 232 | 1, 2 |
| The same by the flux of the lane's whole width | 637, 638, 640 | 229, 224, 221 | 1, 0 |
| A step in flux counts against pieces in turn, at two weights | 639, 641 | 220, 218 | 5, 3 |
| It counts against corners; against links over gaps | 638; 635 | 226; 234 | 0, 1; 0, 4 |
| Unlike spreads of speed count against a pair | 636 | 219 | 0, 3 |
| A misfit between pieces in turn is a mild conflict | 630 | 240 | 1, 10 |
| Loose ends are sought up to 90 or 150 apart, for 55 | 638, 637 | 220, 223 | 0, 1 |
| Boosted trees on 34 features of a close pair, fitted on the other half of the seeds | 615 | 253 | |
| The mean of their odds and ours | 634 | 222 | |

A sector's edge cuts a lane lengthwise, so one piece's flux says little. Summed over the width it is sound, but then it finds one world of 728.
The trees were meant as a ceiling for any rule on pairs, and they are below the present rule. We see no further rule of the join to try.

The 728 are mostly of the hardest kinds. Of the 89 wrong ones, 22 are of `many`, 18 of `harbour` and 13 of `forks`. Only one is of `opposed`.

## Scored for the release

Seeds 118101 to 118103 were scored once, at f6e67926, with the same join and the last changes to weights and dating. **The aim of 80 was missed by two.**

| | 0.6.0 | Now | 0.6.0, all nine seeds of this page | Now |
|---|---|---|---|---|
| Exact sets | 70 of 87 | **78** | 212 of 261 | 236 |
| True patterns matched | 741 of 773 | 759 | | |
| RMSE, m/s | 0.144 | 0.144 | 0.147 | 0.138 |
| Bytes a step | 2.9 | 3.2 | 2.9 | 3.2 |

So one world in ten has a wrong pattern. On these seeds only `hub` lost a set, and it errs by 0.243 m/s for 0.123. `spread` errs by 0.221 for 0.157, and `gradual` by 0.167 for 0.126.
Over the nine seeds no kind has fewer exact sets than in 0.6.0, so the losses of `opposed`, `many` and `harbour` look like chance. Two kinds still err more there: `hub`, 0.211 for 0.169, and `opposed`, 0.132 for 0.110.

`vessels` is within 10% of the truth in 73 of 75 worlds. `slow` now reads 0.87, 0.95 and 0.94 of it. `radar` reads 0.80 to 0.91 on all nine seeds, which is a bias, and was not traced.
Density's error is 1.02 times a central counter's at the median, and 1.50 at most.

## Size: missed

The aim was 500 lines fewer in `learn/`, `settings/` and `fuse/`. They have about 45 more. A search for repeated code found none there.

| Taken out | Effect | Kept |
|---|---|---|
| The density of strays, in the listing | One more wrong world of `radar` | Yes |
| The learning of the prior's scales | 420 of 480 for 421, and 0.004 nats in New York. But [resuming](resuming.md) gains by it | Yes |
| The ripeness of scraps, the likeness without noise, the tide's blur and the common course, together | The tests of noisy rows and of noisy crossings fail. The last two have [their own reasons](learning.md) | Yes |
| Leaving faint cells out of flow lines | Five times the vertices astray | Yes |
| Ending a flow line at a sharp turn | None | No |
| Real keys for the lattice's nodes | A drawing takes about an eighth longer | No |

The larger parts that are left make reads fast: the memories of pairs, bodies and equations, and the banded inverse. They were not tried.
