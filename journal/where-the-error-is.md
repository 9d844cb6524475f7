# Where the error is, and what is left of it

**Problem.** In 0.4.0, `hub`, `narrow`, `forks` and `gradual` had more error than in 0.3.0. New York had
lost 0.06 nats at 300 craft. With lasting errors the map was 1.3 to 1.4 times as far off as a central learner.
And `model/` was to be shorter than 0.3.0's.

**Method.** Worlds were folded once and their bodies stored, so each comparison is paired: 15 kinds on
seeds 1 to 3, at 30 craft after 20 and 200 s, and two at 300 craft. The error was split by whose candidate
a row was held against, and along and across the course.

## Causes, and each cure by itself

| Cause | Cure | Gain |
|---|---|---|
| Half of all lanes passed for partly broad, by where they crossed the squares that were counted | Breadth is area over length | -2% across the course |
| Water with only strays had no field to call it untidy, so no tails | Strays count as misfit. The null candidate keeps their own mean | New York's thin hour +0.11 to 0.16 nats |
| A tide hastens all vessels, which within a track looks like a slope | That haste is fitted, if it gains 4 nats | `tide` at 200 s, 0.27 to 0.18 m/s; `spread` +10% |
| A map's first quarter of an hour had a margin of 1,600 m, so streets had answers | One margin at every age | None over 1 km from traffic. About 1% of a young map's rows are unanswered |
| An hour-old lane was shrunk towards its mean over the map's whole life | Its own life counts | Its share 0.33 to 0.36, for a true 0.43 and 0.3.0's 0.33 (16 seeds, 0.24 to 0.54). New York's places -0.003 nats |
| A craft's new stream, with a clock days behind, left the old one looking current | It names the time at which the old one ended | 41 vessels for 23, to 23 (`service.py clock-reset`) |
| Past changes of speed left the spread only while the speed was off its mean, and were read rounded down | Always, and at the middle of the step | A deviation of 0.95 to 0.7 m/s, for a true 0.45 |

Storing the pulse's drift as a variance gave 0.65 m/s for that 0.7. But 0.4.0's pulses would have changed
their meaning, and its batch logs would not have replayed.

## A wrong guess: not offering a lane far from its water

In bad worlds of `forks`, `narrow` and `hub`, 1% of the rows held 30 to 60% of the squared error. The join had cut a
lane, or given a fork's trunk to one branch. The other part was then offered kilometres beyond its end, with a thousandth
of the weight and its field's last velocity. One such candidate was 18 m/s off.

| Rule | RMSE, seeds 1 to 3 |
|---|---|
| A lane with under 1% of its own mean density needs 1% of the traffic ("Do not offer a lane far from its own water") | -11%: `forks` -23, `narrow` -20, `hub` -19, `harbour` +9 |
| Its nearness by its footprints instead | -10% |
| The first, squared, for fields too | +38% |
| A least share of 1% for every pattern | +53% |

The first was landed. But `uneven` and `many` were not among those worlds. On seeds 9501 to 9503, with the new
join, it took `forks` from 0.30 to 0.20 m/s, `uneven` from 0.09 to 0.19, and all kinds from 0.142 to 0.143.
A thin flow's next vessel does sail far from the last, and was then left with no candidate. The second rule did the same.
So it was taken out. A light candidate's velocity may be far off, and that is the lesser fault.

## Every kind

Seeds 9501 to 9503 were fresh but for that one decision. The join is [the new one](routes.md).

| 87 worlds | Now | 0.4.0 | 0.3.0 | 0.2.0 |
|---|---|---|---|---|
| Exact sets | 71 | 71 | 68 | 59 |
| RMSE, m/s | 0.142 | 0.147 | 0.176 | 0.178 |
| Coverage of the mean | 0.98 | 0.98 | 0.94 | 0.97 |
| Step, B | 2.9 | 2.9 | 2.9 | 5.3 |

Kind by kind, against the better of 0.2.0 and 0.3.0, `hub` and `gradual` are now no worse. `fields12`, `forks`, `rare`,
`noisy`, `clutter` and `harbour` have one exact set fewer, and `radar` two. The error is larger in `harbour` (38%),
`forks` (10%), `narrow` (9%), `rare` (7%), `opposed` (4%) and `spread` (2%). One wrong join moves a kind by more than that.

## Lasting errors: the limit

The central learner sees tracks, so it knows how each vessel *turns*, whatever its offset. Cells keep that only
for speed. So we took it away from the central learner too, and left it its true labels and its tuning against the truth.

| RMSE, m/s; 300 craft, 300 s | Central | Central, without tracks | The map | 0.2.0 |
|---|---|---|---|---|
| `offsets`, seed 1 | 0.092 | 0.164 | 0.152 | 0.189 |
| Seed 9501 | 0.088 | 0.173 | 0.157 | 0.194 |
| `biased`, seed 1 | 0.067 | 0.118 | 0.098 | 0.110 |
| Seed 9501 | 0.083 | 0.144 | 0.103 | 0.111 |

The map lies between the two, as it should with half of that knowledge. The ratios of 1.16 and 0.98 came from
other worlds: on these, 0.2.0 has 2.1 to 2.2 and 1.3 to 1.6, and the map 1.7 to 1.8 and 1.2 to 1.5.

| Design, on seeds 1 to 3 | Gain | Why not |
|---|---|---|
| A smoother prior, of third differences, with 16 constants fitted again | `offsets` -7%, `biased` 0, all -1.4% | The band is half as wide again, which doubles a factorisation |
| Four of MacKay's rounds | `offsets` -2%, all +2% | Correlated errors pass for roughness |
| Cells saturate at 2,000 s, as a bias would have it | `biased` -4%, `spread` +4%, all 0 | |
| Each stream's bias, from its cells' residuals, taken out and fitted again | `biased` 0.098 to 0.080 in one round, 0.072 in three. `offsets` +1 to +5%, `mixed` +4 to +13% | Each round absorbs every cell anew, so a read would cost a cold solve or several |
| A dense Matérn 5/2 on the same cells, tuned against the truth | Across the course, 0.171 to 0.118 in a small `offsets`; 0.067 to 0.058 in `biased` | A bound, and no method |
| Each cell's turn within tracks | Not built. The table above bounds it | Larger steps, and a new format |

## New York at 300 craft

Today's reader gives 0.3.0's bodies 0.3.0's score (-4.03 nats), and its own -4.08. So the cause is at the origin.
Sectors of equal rows are so small there that a vessel seldom reports twice in one. Such rows look just like a radar's
numbered false returns, which 0.4.0 stopped believing. So 11% of the moving time is strays, with both directions in one cell.
Believing every id gives -4.03 again, but would bring back the patterns of two rows. We kept the doubt.

## Size: missed

Rules were removed one at a time again. Only an allowance for the pulses' lag was idle, and it went.

| Removed | Costs |
|---|---|
| Saturation, with the sharing of it between streams | Nothing on these scores. But by the formulas, a thin branch of an old, busy pattern would weigh nothing |
| Carrying the pulses' line on to now | `tide` at 900 s +13% |
| The sideways blur; the slopes' fading; the unusual vessel; the reverse course | The thin hour -0.23, -0.14, -0.15, -0.14 nats |
| A narrower core | The week -0.02 nats |
| The blur along a lane | New York's places *gain* 0.02 nats. But by the formula, a busy lane's density would ripple eightfold from cell to cell. With it, that is still 30% either way |
| A margin that shrinks beside busy water | Nothing, but the shore has answers for 700 m in place of 300 |
| New vessels once a transit; the fading of an ended stream's pulse; restating pulses | Nothing in tides. They are for thin lanes and streams that end |

None of these is over 25 lines, and together they are under 100. The excess is over 300.
