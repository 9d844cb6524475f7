# What a fuse and a point cost

## The problem, and how we knew

Among 300 patrols, forty operators lost 7 to 53% of their queries ([reads from a cut](reads-from-a-cut.md)). Each asked craft fused every second or two, for 0.2 to 0.3 s, and a point cost it 8.5 ms in the model.

The figures here are one thread's processor time, offline, on recorded bodies. `python benchmarks/fuse_cost.py` repeats them. There are two fleets:

| | Streams | Stays | Cells | Streams that change in three seconds |
|---|---|---|---|---|
| Patrols, three hours old | 300 | 13,400 | 21,000 | 30 |
| Standing, about a minute old, under twelve fields | 300 | 300 | 14,500 | 132 |

The machine was shared, and the same code took from 1 to 1.5 times its best. So versions ran in turn, three times each, and a difference of under a sixth shows nothing.

## The floor

These are estimates, for the patrols.

| Work | What sets it | Floor, ms |
|---|---|---|
| A first fuse | 6 million pairs of a point and a stay, with five roots each; 21,000 cells into their equations; the join | 200 |
| A fuse of three seconds' reviews, as the model is | Thirty streams' 600,000 pairs; the join's sweeps; some 600 passes over all cells; fourteen banded factors | 50 |
| The same, if all of it were recursive | A review changes 1.07 of a stream's 45 stays, and 1.4 of its 76 cells | 15 |
| A point | 130 stays, 300 cells and two fields are 0.05 ms of arithmetic. But numpy needs about 700 calls for them | 1.2 |
| 10,000 points | Each lies within the reach of 300 cells, or 670 under twelve fields, and of 120 stays. Its margin takes the cells again | 200; 350 |

## What each change gains

Each row adds to the one above. A cell has three runs, in milliseconds. A point includes its margin and its watch.

| Patrols | The first fuse | A later fuse | A point | 10,000 points |
|---|---|---|---|---|
| Before | 1,801, 1,660, 1,515 | 373, 317, 306 | 9.2, 7.3, 7.0 | 1,419, 1,352, 1,103 |
| 1. Discs in a native loop | 911, 866, 734 | 249, 245, 201 | 8.9, 8.5, 6.0 | 1,254, 1,049, 1,005 |
| 2. Outlines and sums in it too; no work for guesses where there are none | 842, 704, 711 | 233, 203, 186 | 8.0, 6.4, 5.2 | 1,185, 1,140, 1,014 |
| 3. A table of all cells, kept cores, and fields read together | 887, 828, 843 | 223, 242, 238 | 3.9, 4.0, 4.0 | 814, 877, 849 |
| 4. Waters kept apart from times; the join's facts in columns | 762, 802, 656 | 234, 232, 180 | 4.3, 4.1, 2.9 | 751, 807, 627 |
| 5. Sheets summed a few at a time, for the kinds that there are | 840, 791, 650 | 213, 217, 177 | 4.1, 3.5, 3.0 | 734, 863, 611 |

| Standing | The first fuse | A later fuse | A point | 10,000 points |
|---|---|---|---|---|
| Before | 702, 760, 744 | 369, 377, 279 | 12.7, 13.8, 9.2 | 1,251, 1,164, 775 |
| 1 | **781**, 658, 656 | **385**, 352, **333** | **13.7**, 13.1, **11.0** | 1,081, 1,096, **1,067** |
| 2 | 511, 588, 649 | 312, 359, 357 | 9.8, 12.6, 11.4 | 1,145, 1,092, 762 |
| 3 | 698, 584, 522 | 314, 311, 274 | 4.4, 4.4, 3.9 | 785, 714, 584 |
| 4 | 586, 500, 586 | 289, 267, 245 | 4.9, 4.6, 3.3 | 641, 652, 478 |
| 5 | 423, 605, 575 | 309, 227, 184 | 4.7, 3.4, 2.8 | 620, 583, 501 |

In the machine's quietest minute, single runs gave the patrols 590 ms for the first fuse against 1,250, 150 for a later one against 280, and 2 for a point against 5.
On four real craft (`benchmarks/asked_craft.py`, one run), a point took 7.7 ms at the median and 17 at the 99th percentile, and the asked craft's peak was 219 MB. That run also had the changes of the serving.

**The fuse misses its floor threefold.** It is now flat: the native loop is a sixth of it, and no other line has 3%.

1. **The native loop** (`kernels/sight.pyx`) finds the pairs of a point and a stay. It takes 25 to 40 ns a pair where numpy took 200, and lets go of Python's lock meanwhile. It has no sine or arc tangent, so every processor gets the same shares.
2. With no guessed watch in the fleet, every point still built an empty union of them, for 1.3 ms. A pattern's changed cells were found with a dictionary of 21,000 strings, and are now paired by sorted checksums.
3. **A point's work is prepared with the map.** All cells are in one table, with a box for each run of 32. A point tries only the streams whose stays are around it. A pattern's drift is worked out once. Tidy water skips the mixtures.
4. A sensor that stands keeps all that follows from its water alone. Two reductions in the join ran across a transposed table, and took 20 ms among standing craft.
5. This is mostly for memory: the peak of a patrol fuse fell from 97 to 88 MB, of which 54 stay.

### Cores are kept, and answers stay pure

Fitting the cores of a point's cells took 1 ms, and a third of a large read. An earlier proposal kept them for one map, and admitted that an answer's last digit could then depend on earlier reads: a matrix product rounds a row differently by its place among others.
Each core now has products of its own, so a fit depends on its cell alone. It then serves every later map that has the same cell. Fitting all cores ahead would add 250 ms to the first fuse, and was not built.

### A wrong answer on the way

A `Fuser` kept sampling a tile after its last cell had gone, to spare each stream a check. That tile's pixels then told a rim where a new fuser saw none. In a made case, two craft with the same summaries counted 1.56 and 2.01 vessels.
No such difference showed among 60 recorded patrols. The tiles now follow from the cells alone (`test_water_whose_cells_are_gone_makes_no_rim_beside_it`).

### Are the answers the same?

At 80 single points and 10,000 more, on eight maps of each fleet, every figure was within 2 parts in 10¹² of the earlier code's, with one exception.
A point within a millimetre of the rim of a disc that stood still had a share of 0.5 or of 1, by whether any other stay in the same call had moved. It now has 1 or 0. Stays and pixels lie on a lattice, so that occurs, and it moved some cells by 0.3%.

## Other times

Nobody had timed `period=all` or `at` on a fresh map of patrols. Each map laid out the hours of all 300 streams again, in the thread that answers.

| Patrols, ms | Before | Each stream keeps its hours | And the map is prepared |
|---|---|---|---|
| The first point of all time on a map | 277 to 345 | 103 | 3 |
| Then the first with `at` | 140 to 185 | 97 | 8 |
| The list with `at`, again | 32 to 46 | 10 | 10; nothing for the same time |

A map is prepared for another time if two of the last four were asked about it. That doubles the fuse, so one scrape of the metrics must not set it off. Our first rule, one read in the last eight maps, would have.
A stream keeps only the hours in which it has watched, and only once they are asked for. That is 26 MB for 300 patrols of a week, by estimate. Correcting the legs 128 at a time cut such a read's peak among standing craft from 156 to 100 MB.

Gates and zones gained from the native loop alone: from 200 to 250 ms to 70 to 90, and from 160 to 50. A density grid went from 370 to 160 ms. Forecasts are unchanged: a map's first costs 60 ms, and later ones 10.

Sixteen patrols at the same density cost the same after a day as after three hours: a fuse took 21 and 23 ms, and a point 2.1 in both. A stream keeps about 64 stays at most. No 300 patrols of a day were timed here.

## 10,000 points

A real craft held the summaries of either fleet, and the Python client asked it five times for scattered points. The times are seconds on the clock, on a full machine, and the first read of each series is apart.

| | Patrols | Standing | The client's share, standing |
|---|---|---|---|
| Before | 5.4; 3.9 to 4.5 | 3.7; 3.4 to 4.1 | 1.8 to 2.4 |
| With the changes above, at a quieter time | 1.6; 1.1 to 1.3 | 2.7; 2.7 to 3.8 | 1.6 to 2.8 |
| And solved by place, and asked for as columns | 2.1; 0.70 to 0.88 | 0.93; 0.60 to 0.78 | 0.04 to 0.11 |

**That misses the 0.5 s that was wanted.** At a quieter time the patrols took 0.53 to 0.60. What is left is the footprints of 7 to 10 million pairs of a point and a cell, twice over.

- Points were solved in the order asked, about 1,700 at a time. Scattered ones then met all cells in every portion, and fitted the same cores six times. They are now solved in strips, and put back in order.
- The client made a dictionary of each of 120,000 candidates. It now reads the columns that the API already had. `Velocities.packed` is still MessagePack, which is written from a template.
- **One change lost, and was taken back.** To spare a pass, we tried each point's likeliest cell in place of its nearest, to tell whether it has an answer. So many points stayed in doubt that the read took twice as long. We first blamed the busy machine.

**Why had it become twice as slow as release 0.8.0 among standing craft?** Offline, that release solved the points in 1.1 s of processor time, and the later code in 1.4, of which 0.25 was the new margins.
But the later code also fused in a second thread meanwhile. Beside such fuses on busy cores, the same read took 2.3 to 2.6 s on the clock, and waited 130 to 220 times for Python's lock. Those are two runs each, and were not repeated among 300 real craft.

## Memory

One real craft held 300 streams, in a fleet of four processes. Each figure is the peak of one run, in MB.

| | Peak |
|---|---|
| Unread; after its first point, of which SciPy's LAPACK is 19 | 100; 157 |
| Among patrols that go on, asked five times a second | 219 |
| And for 10,000 points every five seconds | 226 |
| Among standing craft that do not change, after flows, grids and 10,000 points | 219 |

A fuser and its map keep 54 MB, and the next map takes up to 30 more while it is made. So the 220 MB that were wanted hold only just, and not under large reads.
**Among 300 real craft the largest had 359 MB,** before large reads were solved by place. Four craft did not repeat that, and it is untraced.

**An open map page among 300 standing craft also misses:** it peaked at 291 MB, where a small board has 256. Flow lines and a grid are drawn while the next map is made, and offline the three together take 119 MB.
The allocator is not the cause: trimming the heap after each fuse gave 121, and mapping every array over 512 kB gave 118, each for a sixth more time. No single array has over 5 MB.
Pausing the fuse while a page is drawn would save about 15 MB, and sharing the copies of the cells about 10. Neither was built then. [Later changes](what-a-read-costs.md#an-open-pages-memory) brought that page to 243 MB at most.

## Grouping in an old fleet

[Among 1,000 real craft](a-thousand-craft.md#reads-and-saves), grouping took more of a fuse as the fleet aged. We guessed that some step grew faster than the fleet's links, and that it lay in `_mended`. It did not.

We made the bodies of that world offline, with a row of each vessel every ten seconds and a batch every minute. No craft booted or adopted an id. A fiftieth of the bodies changed between fuses.
The times are of `Grouper.group` alone, in ms of processor time on a full machine. The versions took turns at each of ten warm fuses, and that was done three times.

| Age | Pieces | Links | Trials of seams | Before | With fewer crossings | And with fewer copies | Peak of grouping, MB |
|---|---|---|---|---|---|---|---|
| 8 minutes | 12,400 | 276,000 | 0 | 206, 230, 233 | 200, 225, 231 | 178, 198, 197 | 72, then 72 |
| 30 minutes | 14,200 | 219,000 | 1 | 315, 244, 264 | 251, 193, 206 | 233, 174, 205 | 67, then 57 |
| An hour | 14,500 | 176,000 | 3 | 236, 257, 207 | 193, 212, 172 | 187, 217, 167 | 52, then 46 |

- **Fewer crossings.** A field that had seated one scrap had the track of all its established pieces shared out, in the search for crossings. Now only the pieces beside the scrap do.
- **Fewer copies.** Links are sifted before they are joined, and a seam's push is summed only if its pull is enough. That gains a seventh in the young fleet, and nothing that we could measure in the old one.

Groups, ids, answers at about 100 points and the scores of trials were the same to the last bit. We compared 40 warm fuses of that world, 30 of patrols and 54 of New York, and every fifth also cold.
So were the groups and ids of 841 smaller fleets, of which 104 had crossings.

**This does not mend the reads of 1,000 craft.** Grouping is about a third of a prepared fuse here, so both changes gain it about a twentieth, and it still takes 0.6 to 0.8 s.
`_mended` grows because an old map uses all three trials, and each walks every link three times, for about 20 ms. The first linkage also starts from single pieces, whatever has changed.

A trial could sum again only the links of the groups that it changes, and keep the other sums. That would save under a tenth of a fuse, and was not built.
Starting from the last map's groups would save most of grouping, but the map would then depend on the order in which bodies came, and craft would disagree.

## Weighed, and not built

| Design | What it would gain | Why not |
|---|---|---|
| Exact running sums at every probe, in place of sheets and rims. A review would add one stay and take one away | A fifth of a fuse, 8 MB, and the error of the pixels | It changes every count, which needs all worlds scored again. Faded sums need an epoch for each tile. **It is the best next step** |
| Keep the sum of each stream's older stays | 6 ms a second | 5 MB, and patrols return to old stays |
| Each cell's footprint in the table | 0.25 ms of a point | 5 ms of each fuse, which ten points do not repay |
| Tiles of 15,000 to 120,000 pairs, for 60,000 | Nothing | The smaller ones are up to half slower |
| `-fno-math-errno` for the native loop | Nothing | Measured |
| Decode and sample all changed streams in one call | A third of the first fuse, by estimate | Every stream's work would have to be kept in slices of shared arrays |

We guessed that the discs were most of a fuse, and that a kernel would make it five times cheaper. They were two fifths.

## How it is guarded

`tests/model/test_fuse_work.py` counts the stays that a fuse and a point try, the cores that are fitted again, and the streams that lay out their hours again. It also holds answers after other reads and maps against a new fuser's, to the last bit.
`tests/model/test_grouping.py` counts the pairs whose track is shared out for one odd piece, in a short lane and in a long one.
