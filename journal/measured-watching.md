# Measure watching, and divide by it

**Problem.** The craft move, and 0.6.0 took each for one that stands. It guessed from gaps in the rows when and
where a craft had watched. In the lab's `patrol` world it gave 1.49 times the true vessels, and a density whose
error was twelve times a central counter's. A prototype found 0.45 to 1.98 times the truth, by how the craft moved.

**Decision.** A batch says what was watched. The body keeps that as stays, and the reader divides each cell's
vessel time by the fleet's exposure there. [The page of details](details/statistics.md#watching) has the rules.

## Results

Sixteen craft for an hour, a scan every 5 s, coarse bodies, `period=all`. The density's error is the RMS over
500 m squares, as a share of the mean. These were measured with the footprints as the density's kernel.

| World | Vessels over the truth | Density's error | A central counter's |
|---|---|---|---|
| `lanes`, standing | 0.98 | 0.18 | 0.08 |
| `patrol`, two seeds | 0.96, 0.98 | 0.20, 0.19 | 0.10 |
| `overlap` | 0.95 | 0.20 | 0.11 |
| `roam` | 0.97 | 0.22 | 0.11 |
| `patrol`, range stated a fifth short; a fifth long | 1.01; 1.00 | 0.21; 0.20 | 0.10 |
| `patrol`, no craft says anything | 0.91 | 0.27 | 0.10 |
| `patrol`, half say nothing | 0.96 | 0.26 | 0.10 |

Moving craft are now about as good as standing ones. What is left of the density's error is the kernel's
smoothing, which standing craft have too.

New York's next half hour, with callers that say nothing: the error in vessels went from 3.26 to 3.02, and the long
run's stayed at 9.3. A week's bodies of 0.6.0 keep all 39 ids, and their long run moves by 1%. Three
of their four dormant patterns become active with next to no vessels.

## Where to keep the exposure

| Option | Why not, or what it gave |
|---|---|
| A raster in the body | Not built. A patrol touches some 150 squares, each of which would be sent again as it fills |
| Convex stays of 16 edges (the prototype) | They cannot hold a bay behind a headland, and a moving one changes 16 numbers |
| **Discs whose centre has a covariance, exact polygons, and squares** | A moving stay changes five numbers. Merging keeps area times seconds |

A day of sorties, as the RMS of true over kept exposure in water that was watched for five minutes:

| | 32 stays | 32, with age weighing a tenth as much | 64, likewise |
|---|---|---|---|
| One craft at home | 0.53 | 0.30 | 0.12 |
| Four that roam 10 km | 0.05 | 0.04 | 0.03 |
| Two that roam 25 km | 0.28 | 0.22 | 0.10 |

My first cost of merging weighed age too much, so each old stay was a slice of time over the whole sector. The
prototype had found 32 and 64 alike, but over three hours. The rim that a lone craft has only grazed is still poorly
kept after a day, and a seventh of the water that two roamers never saw passes for watched.

The reader samples each stream's stays at 256 m, once for each review, and sums those sheets. It takes points and not
averages, since a blurred edge would bias every sector that stands. A cell has three probes. Each row should count by one over
its exposure, so their mean is the harmonic one, over the probes that the cell's own stream saw well.

## What failed

- **The cut of a returning vessel's gap.** Four usual gaps gave 0.90 to 0.99 of the vessel time, over five rates of random reports.
  Eight gave 0.99 to 1.04, and no cut 1.02 to 1.13. It is seven.
- **Radar beside AIS, by vessels over exposure in each cell.** One cell at the radar's rim made 14.0 of 12. Observed over due time,
  probes that each sensor saw, and shares in 64ths and not 16ths, give 11.9.
- **Dropping a silent mover's cell if any probe had a stated watch** left holes: 0.89 of the vessels, and an error of 0.44. Dropping only its
  exposure, probe by probe, gave 1.38. Its rows and its exposure must go together: 0.96.
- **One present for the whole fleet.** I did not build it. One wrong clock would fade every pulse, and a failed sensor's lane would lose its last present.
  With a present for each place, my first version used a station's own end, and read 45 vessels for 22 once its craft had gone elsewhere.
  All cells of a place must have the same one.
- **A moving polygon as a disc of its area** doubled the vessels under a strip of 3,600 by 800 m. A disc of its width, swept along its length, gives 31 for 32.
  A lane along its edge still read 40% high. See [cameras](#cameras).
- **A camera that pans** gave 98 for 32, since a vessel's gap spanned the other views. A row that its polygon has just come over now stands for one report.
- **Two files of one hour in other water** counted as one watch, and gave 504 for 32. Each water of a file now has its own seconds.
- **Telling a mover for good** by three shifts of its rows. A standing lane of eight vessels shows those by chance, within days. The count now leaks one shift in ten minutes:
  180 hours of standing lanes and eight busy squares of New York stay under three, while seven of eight patrols pass twelve.
- **Cutting a range where the rows end** took a lane's own end for it. They must end on two sides. Finding the edge in the sum of all sides then wore away a thin lane that went farther, in one mix of 60. Each side now has its own edge.
- **A correction for each piece** is biased upwards where pieces overlap, by 12% for two of a vessel each (by arithmetic). It is now for each 2 km of a pattern.

## Cameras

A polygon's stay is now like a disc's: a centre with a spread, and a size. It also names an outline, and one of 64 turns. The exposure under a swept outline is the share of a line that lies within it.

One craft watched a lane of 51 vessels for 90 minutes. The table has its long run over the truth, and in brackets that of an ideal estimator, which divides each row by its exact exposure.

| Camera | Up and down the lane | A random patrol | The same, spinning once in four minutes |
|---|---|---|---|
| A wedge of 3 km | 0.99 (0.98) | 1.03 (1.02) | 1.07 (1.00) |
| A trapezium of 750 m | 0.98 (0.98) | 0.76 (0.75) | 0.88 (0.90) |
| One that looks sideways, and mostly misses the lane | 0.18 (0.17) | 0.96 (0.97) | 1.08 (1.05) |

A wedge that spins while it follows the lane read 1.18, and 1.25 if it spins faster. I blamed merged stays, which kept one turn of two. That was only half of it, as measuring
the weights and the exposure apart showed. A vessel that had sailed into the last polygon's water since passed for seen, paid for several scans, and raised the weight of all swept rows.

| A turn in | 250 s | 107 s | 630 s | 44 s |
|---|---|---|---|---|
| Before | 1.18 | 1.25 | | |
| A merged stay takes the mean turn | 1.13 | 1.25 | | |
| A vessel is swept if it was outside the last polygon *then* | 1.06 | 1.07 | 1.11 | 1.05 |
| **Turns are four times as dear to merge** | 1.04 | 1.05 | 1.07 | 1.01 |
| Twelve times | 1.04 | 1.05 | 1.00 | 1.02 |

The present reads 1.06 to 1.16 of the last 20 minutes' vessels, and up to 1.25 with twelve. What is left is at the wedge's tip, which a merged stay smears as widely as its middle, and this lane runs through the tip.
Nothing that was tried for it was kept:

| The present, with a turn in | 250 s | 107 s | 630 s | 44 s |
|---|---|---|---|---|
| As it is | 1.09 | 1.16 | 1.16 | 1.06 |
| No stay is ever merged | 1.00 | 1.04 | 1.03 | 0.95 |
| 128 stays, for 64 | 1.06 | 1.09 | 1.16 | 0.99 |
| A stay keeps the spread of its turns, and is drawn at three | 1.12 | 1.19 | 1.21 | 1.09 |
| An outline turns about its farthest corner, and not its middle | 1.05 | 1.01 | 1.02 | 1.01 |

The last looked like the cure, until it met three other outlines, each over the lane and on a random patrol. Their present reads 0.91 to 1.06 as it is, and 0.89 to 1.11 with it. Their long run went from 0.92 to 1.01, to 0.89 to 1.20.

| Change | What it gained by itself |
|---|---|
| An outline for each turn, and then one outline with a turn in each stay | A spinning camera took 47 kB, and then 12 kB. One that looks ahead takes 3.7 kB |
| A cell's three probes form a triangle, and not a line | The small camera: 0.85 to 0.98. It sees the lane's middle longer than its sides |
| A cell takes its own stream's exposure at the probes, and not at the centres of 256 m pixels | The wedge read 0.97 to 1.10, by where the lane lay within a pixel. It now reads 0.99 at all four places |
| A cell that no pixel of its stream covers takes all streams exactly | A file's thin hull lay between two rows of pixels. Its lanes read 4 for 6 in the long run, which passed for a busy hour, and raised every other lane's present by 30% |

The tracker's interval seemed the natural weight of a vessel that has just come into view. It had learned the camera's revisits, and gave 2.6 times the vessels.

## By the hour

With each day of the New York week held out in turn, at 12 craft, `?at=` misses an hour's vessels by 5.28 (RMS) of a mean of 12.2. The long run misses by 9.63. That is 0.55, for a target of 0.65, so nothing was tuned.

## A caller that says nothing

The prototype's default, one hull and fixed gaps, lost 20 of the 62 cases of 0.6.0. This one loses none, and passes three
that 0.6.0 failed: a craft that moves and comes back, sixteen outages of thin craft, and a hand-over's first seconds. It keeps three
of the old ideas, each in a few lines: water is where its traffic sailed, a relief inherits the water of the craft that it relieves, and thin
craft that fall silent together have failed. So less code went than planned, and `model/` grew by about a tenth.

A gap of over 15 s in which 30 rows were due is now an outage. That ends the double payment for vessels that return to a craft after 100 s
at another.

## Fewer lines

The model was to lose 800 lines here, and gained about 350: lags, outlines and cores. Seven older rules were switched off together, and the tests of the present, of resuming and of gossip were run.

| Rule | Without it |
|---|---|
| A pulse of speed is set against its neighbours' long run (`sums_around`) | Probably the cause of two failures: a slowed lane read 5.8 m/s for 5.1 after its craft began new streams |
| A stream that goes on from another does not count the vessels in sight again (`adjoins`, `recounting`) | Probably that of two more: a few vessels became a pattern |
| `_rebased`, `by_share`, `_has_history` and `Tree._inherit` | No other test failed |

The last four come to about 60 lines. Most were written to mend wrong answers and nothing was scored without them, so they stay.
Silent callers cannot take the stated path through a watch that is made up for them. Stated exposures add, and theirs must be united, since they may share the vessels out.
That promise costs about 500 lines, and dropping it is the one large saving that I found.

## Counts apart from the shape

Steps in bytes, by `benchmarks/steps.py` with seed 3, and three moving craft for 40 minutes:

| | 0.6.0 | Now |
|---|---|---|
| `fields12`, a step at 300 to 900 s; a fine step | 2.5; 83 | 2.6; 65 |
| `mixed` | 1.7; 34 | 1.7; 24 |
| `lanes` | 0.6; 18 | 0.6; 13 |
| `patrol`, all steps | 11,058 | 11,488 |
| `roam` | 26,837 | 26,682 |

Over 29 kinds of standing world on a fresh seed, a young step takes 6% more. The same 21 have the right patterns, and the RMSE is 3% higher, most of
it in one `radar` world whose next seed went the other way. At 300 young streams a read after new shapes takes 127 to 141 ms, for 110.

Refitting the priors with uneven batches, patrols and leaps gained next to nothing. On a fresh patrol of `fields12`, a step stayed at 4.5 bytes, and a leap over 25 minutes
went from 2,259 to 2,210. Stays are not the bulk: on a patrol of `mixed`, all 64 take 430 to 530 bytes.

A step that only counts takes 0.6 to 1.0 bytes for moving craft, whose batches are uneven. Most of that is the rounding up to a byte.

A pulse may be a few steps off, which evens out over many streams. After a hand-over of AIS squares it did not: every stream's traffic had fallen, and the present read 1.15 to 1.18 of the truth.
Streams that own squares now state their traffic exactly at each review, and it reads 1.01 to 1.03.

Bodies of format 3 are not converted on disk. Their differences are stored against one another, by keepers too, so every store would
have had to convert them in step. Instead the one codec walks both formats, with the old limits and priors, and readers convert what they read.
The first migration took the old header's box for the water, and woke closed lanes: 0.6.0 had shrunk that box to its cells that were awake.

## A slow sensor's first scans

A stream's first rows weighed a second, since no gap was known, and the first gaps to show are the short ones. So `slow` read 0.80 to 0.85 of the truth after 200 s.
Starting from the watch's `seconds` would not serve it, as its sensors send a few vessels every second. Instead a track's later rows pay what its first has turned out to lack.

| Weights over the true vessel time, after 180 s | Random reports, 20 s apart | 50 s apart | `slow`, seeds 114101 to 114103 |
|---|---|---|---|
| The second row pays | 0.89 | 0.71 | |
| Each row, while the estimate rises | 0.93 | 0.75 | 0.88 to 0.92 |
| And small batches pool their gaps | 0.95 | 0.77 | 0.90 to 0.93 |
| **Pooled, and each row of the first eight scans** | 0.99 | 0.76 | 0.92 to 0.95 |

Regular scans of 30 s give 0.99 to 1.00 with each. On the fresh seeds 118101 to 118103, `slow` reads 0.87, 0.95 and 0.94. Random reports that are 50 s apart still read 0.86 after half an hour, since a pass of 400 s seldom holds a long gap.

## Crowded lanes without ids

`radar` reads 0.80 to 0.91. Without ids, a track takes its neighbours' rows. The learned interval then shrinks and the learned noise grows, so it takes more: a lane of 2.6 km with 56 vessels reads 24, and 26 in 0.6.0.

| Change | That lane | `radar`, three seeds | Their exact sets |
|---|---|---|---|
| None | 24 | 0.88 to 0.91 | 3 |
| A gate at a chi-square of 20 | 32 | | |
| A penalty of 1.5 on rows that come before the interval is over | 36 | 0.93 to 0.95 | 3 |
| Of 3 | 51 | 1.04 to 1.07 | 0 |

`patches/one-row-a-scan.patch` has both. The tests were not run on it. Keeping the penalty out of a track's score, and away from the first guess of 20 s, is untried.
