# Routes that stay the same from load to load

**Problem.** Two identical loads of the New York week agreed with an adjusted Rand index of 0.52.
Ferries shared patterns with channels, thin traffic was hardly listed, and the join's Dirichlet
process had no popularity term.

## Method

`scripts/fit_join.py` scores a join on recorded bodies in seconds: some 570 maps of every kind of
world, scenes, crowds and twelve crossing lanes, and 17 loads of New York on 5 to 100 craft. The
search is an evolution strategy, on the log likelihood of a row's pattern given its true flow and of
the reverse, with a prior on the count. For New York the flows are seven model-labelled waterways,
both ways; the likelihood of voyages and the agreement between loads are added. Most of the search ran
in a throw-away harness with the same objective. The last constants are a blend of two fits, pulled
back by hand towards 0.3.0's where fields split.

The loads of 12 craft, 30 craft and 12 by days were never in the objective. But they are the same
week, and I looked at their pictures throughout. Virginia Beach was first scored with the constants
final. `benchmarks/routes.py` measures through the posterior, or through real craft.

## Why identical loads differed

Pieces that had adopted one id gained up to 60 nats, and adoption depends on timing. With that
*loyalty* gone, the groups are a function of the statistics. But the bare join was chaotic: 0.35
between loads, and 0.69 of the rows kept their pattern overnight. Loyalty had been hiding that.

In a harbour, 200 of 1,070 pieces hold 90% of the track, yet each piece had nearly the same say. Some
small piece always matches by chance and bridges two routes, while a bend outvotes a busy chain.

## Designs

Index: mean over loads, against 12 craft or between all pairs. Ways: of 14, those that are a pattern of
their own. The sets of maps grew as I went, so exact sets are shares.

| Design | Index | Ways | Kept overnight | Exact: 150 to 300 s, 30 s |
|---|---|---|---|---|
| 0.3.0 without loyalty | 0.35 | 8 | 0.69 | 0.82, 0.63 |
| A say in proportion to traffic | 0.35 | 8 | 0.71 | As those |
| That, with vessels' spread in W, a likelihood for turns and a floor by flux | 0.40 | 9 | 0.71 to 0.77 | 0.79, 0.60 |
| Transport alone: a piece's outflow is shared among those at its head, and groups merge if it is a quarter of their flux | 0.53 | 9 | 0.80 | 0.23, 0 |
| Transport added to the odds, and fitted | 0.43 | 10 | 0.78 | 0.83, 0.59 |
| Transport between cells | 0.59 | 10 | 0.88 | Not run: it needs a search over all cells |
| **Links, then seating by popularity, blended by disorder** | 0.55 | 11 to 12 | 0.86 | 0.82, 0.60 |

I expected conservation of flux to be the answer. The fit on cells showed otherwise: it drove the
flux test out, and merged a group once 5% of its own traffic leaked to one neighbour. That cuts at
bottlenecks, which do not move with the sectors. It is the restaurant's rule with a small alpha, and it
works as well on pieces. The fit then flattened my kernel in position to almost nothing.

**One setting could not serve both.** With that alpha, simulated lanes that cross at a shallow angle
merge. With a young map's odds, a harbour is chaotic. So a stream's *disorder* moves between them.
Taken from all of the velocity's spread it was a little better in New York (0.59), but a tide or a wide
spread of speeds would have passed for a harbour. Courses part them: medians of 0.12 to 0.19 rad in
harbours, and at most 0.05 in old worlds. So it is one rule of merging in two passes, and not the one
model that was the aim.

## What went

| Removed, each alone | Effect on the recorded maps |
|---|---|
| Forks' rule against pieces abreast | None after the refit; before it, 3 of 106 exact sets |
| A ripe piece's extra bend; a lesser say over ripe gaps | Restoring either loses 4 of 168 |
| Listing's founder share, ceiling and explained share; "only at a busier group" | None |
| Listing's passes that grew to 18 with a piece's life | Thin traffic: 0.43 of rows listed, now 0.77 |

Kept, since they paid: trials of seams (15 of 60 drawn worlds have a split field without, 2 with),
density (8 of 106 exact sets), and "a turn is no conflict" (34). Of 49 constants 43 were left; six that stood
in the code have since joined them in the settings.

A corner now needs speeds that agree within the vessels' spread, and ends that meet. Lanes of 8 and
10.6 m/s at 85 degrees are two in 24 maps of 24 (4 before), and twelve crossing lanes are exact in 18
of 18 (12). Those maps were in the fit. Crowds on random courses still give a wrong list in 2 of 12
maps, as before.

## Result

`python benchmarks/routes.py FILE --fleet`, on real craft. 0.3.0 is offline, where loads cannot differ.

| | 0.3.0 | Now | Aim |
|---|---|---|---|
| Three identical loads on 12 craft: index | 0.52 on real craft | 1.00 | 0.9 |
| 12 craft against 30; against feeding by days | 0.48, 0.34 | **0.53, 0.63** | 0.7 |
| Ways that are their own pattern, of 14: 12 craft, 30, by days | 8, 7, 10 | 14, **12, 12** | 14 |
| Track apart | 0.003 to 0.021 | 0.003 at most | 0.03 |
| Ids kept, days 2 to 7 | 0.76, then 0.89 to 0.98 | **0.61**, then 0.81 to 0.94 | 0.8 |
| Thin traffic: patterns, and unseen rows in them | 11, 0.60 | 19, 0.74 | 0.2.0: 38, 0.62 |
| Patterns | 19 to 36 | 34 to 52 | |

**The misses.** Even if each piece of one load is given the pattern that suits the other load best, the
index is only 0.80: pieces straddle the cuts. The rest is where a route is cut. At 30 craft the East
River is in several patterns, since it bends and its ferries stop. By days, Ambrose Channel inbound and the
Sandy Hook ferry northbound fail. Ids last less well than with loyalty, most of all after the first day.
Knowing which piece a vessel sails into next would settle the cuts, but costs radio bytes, and
stops at a sector's edge.

**What it cost.** Against the commit before, "Seat a harbour's pieces by their popularity, and drop loyalty":

| | Before | Now |
|---|---|---|
| 27 kinds on fresh seeds 7101 to 7103, 30 craft: exact of 81; RMSE, m/s | 60, 0.175 (0.3.0: 60, 0.180) | 63, 0.164 |
| `narrow` and `opposed` among those: exact of 6 | 6 | **3** |
| Recorded worlds, mostly fitted on: exact of 168 at 150 to 300 s; at 30 s | 139, 103 | 137, 100 |
| New York's unseen vessels, splits 811 to 814, nats | -4.084 | -4.076 |
| The join of `fields12`, 300 craft, ms: cold, warm | 49, 16 | 46, 13 |

Thin curved lanes do lose: 19 exact for 22 on 24 further worlds of them. Restoring the removed rules lost more
elsewhere. A further fit gained 0.03 of index but split 10 of 60 drawn worlds for 2, and was dropped. Steps
cannot change, but for adopted ids.

**Virginia Beach,** three days, centred on Hampton Roads, with velocities derived as for New York
(Tracktable's example data, Sandia National Laboratories). Offline, one run.

| | Before | Now |
|---|---|---|
| 12 craft: patterns, track listed, apart | 3, 0.32, 0.32 | 18, 0.58, 0.009 |
| Index against 30 craft; by days | 0.27, 0.29 | 0.43, 0.42 |
| Ids kept | 0.42, 0.68 | 0.86, 0.74 |
| Unseen vessels, three splits, nats | -4.51 | -4.48 |

## A regression that the kinds of world did not show

`wakemap demo --craft 12`, which is the default on two cores, now ends with 5 of 7 lanes matched, where 0.3.0 matched all.
Two lanes that cross at 30 degrees, at nearly one speed, have their halves swapped. With 24 craft it is right.

That seed is on a knife's edge: moving `CONCENTRATION` or `CURVATURE` either way mends it. But the loss is real. On 72
fresh seeds of the demo's world at 12 craft and 60 s, offline, 47 sets are exact, and 0.3.0 has 54. Twenty-one changes of
one constant each gave 36 to 48, so no constant was changed, and the demo keeps its seed. Only `CORNER` mattered (36
without it). The next section mends it.

## Young lanes, and loose ends

**Problem.** The demo's miss, and ten lone rows in a second stream that joined eight parallel lanes (29 of 30 seeds).

**Method.** Some 1,100 maps to fit on and 800 held out, with 450 of the demo's world, and 18 loads of New York, five held
out. I chose between designs with the held-out scores in view, so they flatter a little. The demo's own seed was in
neither set. The drawn cases of `tests/model/test_grouping.py` were penalties in the fit, and `WORST`, `BROAD_M` and
a few more were then set by trial on drawn fields. The search ran in a throw-away harness with the objective of
`scripts/fit_join.py`, which laid 50 maps side by side in one census.

| Design | Exact, held out: demo, worlds, young |
|---|---|
| *A first set of maps:* 0.4.0 | 0.72, 0.82, 0.66 |
| A corner as one sum of misfits | 0.80, 0.82, 0.67 |
| That, with every constant refitted | 0.84, 0.80, 0.68. Eight tests failed, the demo still missed, and lone rows still joined four lanes |
| Corners only between mutual best matches | No gain |
| *A second set:* 0.4.0 | 0.71, 0.79, 0.63 |
| Boosted trees on 34 features of a pair, as a ceiling | Demo 0.85; without the offset abreast, 0.65 to 0.71 |
| The offset abreast in every link, refitted | Demo 0.79 |
| That, with ends open or not by the *groups* | Demo 0.86 |
| Far pairs only from loose ends, with no flanks, refitted | Demo 0.90, but with gates too wide for fields at 300 craft |
| **That, pruned, with gates by the stream's pieces** | **0.85, 0.79, 0.66** |
| Each piece given its true lane | Demo 0.98 |

Two causes. Odds compared velocities alone, so a lane was as welcome to the one beside it as to its own continuation. And
a friend in *another* lane closed an end, which then could not turn its corner. Lone rows bridged lanes because the cost
of unlike densities stopped at 4 nats; it now goes by their log ratio.

"Try every candidate term of the join, and five ways to seat a harbour" has the losers. These each moved the demo's share
by 0.01 or less, and went: a say that falls with distance, terms for width and for flux, slack for turning, a cap on the
offset, and single moves after the second pass. `WORST` seemed as idle, but had to return. Without
it and `BROAD_M`, 11 of 30 drawn worlds of twelve fields were wrong at 289 sectors; with them 7 of 78, for 0.4.0's 5.
The recorded worlds were too small to show it.

| Seeds outside the fit | 0.4.0 | Now |
|---|---|---|
| Lanes of 8 and 10.6 m/s at 85 degrees are two | 60 of 60 | 60 of 60 |
| One lane that turns by 40 to 92 degrees is one, of 48 | 44 | 46 |
| Twelve crossing lanes, with the closed ones: exact of 36 | 28 | 31 |
| The same in one sector: lists of 11 to 13, of 42 | 42 | 42 |
| Exact of 36, in `hub`; in `narrow` | 25; 22 | 27; 26 |
| Exact of 30, in `forks`; in `gradual` | 9; 21 | **7**; 22 |
| Lone rows leave eight lanes apart, of 30 | 1 | 30 |

**Still wrong.** In 25 of those 30, the lone rows are listed as a ninth pattern. Their broad piece sits at every lane a
little, and at none enough, and in its own stream it is all the traffic there is. Lanes that share water, course and
speed still swap halves: a piece holds both, or nothing says which exit is whose.

### Seating a harbour

Index between loads, on 13 loads, and the share of the 14 ways that are their own.

| Design | Index | Ways |
|---|---|---|
| 0.4.0 | 0.59 | 0.82 |
| The same rule on the new links, with some blur | 0.62 | 0.91 |
| W where the pieces meet, not at their centres | 0.60 | 0.76 |
| Turns forgiven | 0.54 to 0.57 | 0.69 to 0.73 |
| Single moves after the merges | 0.61 | 0.77 |
| Two steps of the walk | 0.62 | 0.89 |
| Basins of density, merged by persistence | 0.29 to 0.58 | 0.40 at most |
| Alpha that falls with a group's length, towards a rule of flux | 0.30 to 0.49 | 0.6 |
| Alpha that grows with it, fitted on New York alone | 0.66 | 0.92 |
| **That, fitted with the worlds** | 0.62 | 0.82 |

No design passes 0.66. A long, even channel has no bottleneck, so it is cut wherever the sectors put a piece's end.
At the last I gave up 0.01 of index for fewer wrong joins: with a blur of 60 m for 160, and a larger alpha, 13 ways of 168
are not their own, for 29 (0.4.0: 28). Nine of the 13 are the East River. On the five loads held out, the index
is then 0.59, for 0.4.0's 0.61: New York has gained no agreement.

| | 0.4.0 | Now | Aim |
|---|---|---|---|
| Real craft: three identical loads; 12 craft against 30 | 1.00; 0.53 | 1.00; **0.56** | 0.9; 0.7 |
| Ways that are their own: 12 craft, 30 | 14, 12 | **13, 13** | 14 |
| Offline, with the blur of 160 m: against 30 craft; by days | | 0.67; 0.66 | 0.7 |
| Ids kept on day 2 | 0.61 | **0.73** offline, and 0.57 with that blur | 0.8 |
| Virginia Beach, offline: against 30 craft; by days | 0.47; 0.50 | 0.67; 0.64 | |
| There: track listed; apart, by days; ids kept | 0.53; 0.041; 0.90, 0.92 | 0.50; 0.006; 0.84, 0.83 | |

Virginia Beach was scored once, on the square that the loader chooses. That table has the blur of 60 m.

**The blur is now 100 m.** With 60, the long test of an estuary fed by days failed: two routes split on day 3, and 0.73 of the rows kept their ids
for its 0.8. So that seed was in view, and we chose on others.

| Blur, m | New York, fitted loads: ids; ways their own | Held out | Fit's merit, held out | Day 3's ids on eight fresh estuaries |
|---|---|---|---|---|
| 60 | 0.80; 0.91 | 0.75; 0.91 | 1.09 | 0.82 |
| 80 | 0.80; 0.88 | 0.75; 0.89 | 1.12 | |
| **100** | 0.82; 0.85 | 0.83; 0.89 | 1.20 | 0.84 |
| 120 | 0.84; 0.85 | 0.83; 0.87 | 1.22 | |

Offline with 100 m, New York gives 0.62 against 30 craft and 0.65 by days. Ids kept on days 2 to 7 are 0.71, 0.84, 0.87, 0.92, 0.90 and 0.97.
Both directions of the East River are not their own at 12 craft, and one at 30. Thin traffic lists 0.76 of the unseen rows.

It trades some waterways for steadier ids, and mends no cause. Three of those eight estuaries were below 0.8 with 60 m and two are with 100, one at 0.44. On six
others 0.4.0 kept 0.91, and this join with 60 m 0.86. A near tie falls either way as a day is added, and a pure function of the summaries cannot be loyal to yesterday.

**Cost.** CPU time of the grouping, on a busy machine. For `fields12` at 120 craft it is 13 to 22 ms warm, for 12 to 23:
half as many close pairs again, and a quarter of the far ones. For New York it is 13 ms cold for 50, and 8 warm for 12.

**Ids.** On day 2 the best possible naming of the two maps also keeps 0.73: the groups change, since a first day is thin.
Giving a split's id to the part with the oldest stamp kept 0.70.

**Not one model.** It is still one rule of merging, now in three passes, and the settings hold 55 constants for 49. Links
alone make a harbour chaotic, and seating alone merges young lanes: with its alpha at 0.12 for 0.25, worlds fell from 0.81 to 0.77.
