# What a read costs besides its answer

## The problem, and how we knew

Once [no read waited for a fuse](own-reviews-wait-for-their-map.md), a list still took 9 ms among 300 patrols, though its answer was ready. We timed each step of real requests inside the asked craft of `benchmarks/asked_craft.py`.
Figures are single runs on a machine that others shared, so differences under a fifth mean little. The floor is about 3 ms: a call of `/healthz` takes 1.4 to 1.7, and 300 streams' names must be encoded, compressed and decoded.

## A point and a list

| Change | Its gain by itself |
|---|---|
| A snapshot keeps its sums, and a token its order of streams | Snapshots: 9.6 to 7.1 ms a second. What is left is about 35 µs for each step |
| The snapshot after an own batch or a new map is made at once, and its commit rides on the save's | A read's wait for the disk, p90: 1.2 to 0.3 ms or less. Events' commits hide most of it here |
| A brief answer from a prepared map is made in the event loop, unless a crowd waits | With the two above, a list inside the craft: 4.0 to between 0.8 and 1.6 ms |
| The benchmark's operators follow versions up after the run | Not measured apart |
| All of them | A list, p50; p99: 8.9; 26 to 5.1; 11 ms. A point: 18.4; 100 to 15.7; 28. With the model's cheaper point, it is 10; 21 |
| Callers of one snapshot share the fleet's encoded reply, and any reply's compression | Twenty pages, less the fuses: 235 to 121 ms a second, with the changes above. `now_t` is now as old as the description, up to 2 s |
| Python's lock changes hands each millisecond, and not ten times as often | Nothing at full speed. At 2 ms, a braked craft's first fuse took a fifth less processor time, and a save 0.5 s for 0.9 |

We guessed that checksums and comparisons of whole bodies made a step dear. They take 4 µs of it. The rest is Python on cold caches.

## Freshness

Another craft's review shows only with the next map, and each map has a fixed cost. The trail runs from when a step was offered to a neighbour until it was in an answer.

| Share of the time for fuses | Trail, p99, s | Fusing, ms a second |
|---|---|---|
| 0.1 | 2.4 to 2.6 | 95 |
| **0.15** | 1.6 | 135 |
| 0.25 | 1.2 | 211 |

We took 0.15, which should cost forty asked craft 1.6 cores more. A craft whose fuses take over 0.44 s rests 2.5 s as before, so a full machine gets no more work.
Among 300 real craft the p99 was 4.2 s at 0.1, and 0.15 was not timed there. Release 0.8.0 had 1.8 s, by fusing for nearly every read. That is not regained, and ten seconds stay the bound.

## Overload

A large question waited two seconds for its turn, with its body decoded, and was then refused. Its line now foresees the wait from the last turn's length (`turnstile.py`), and a large body is refused before it is decoded.
Under 700 callers who ask for 10,000 points each, a refusal's p99 went from 2.6 s to between 1.0 and 1.2, and the slowest from 4.1 s to about 3. No save was refused. The callers share one process, whose own delay is in those times.

Refusing in the line alone would have been worse: places would free at once, and every body would be decoded.

## A fifth of a core

The craft ran in a control group with 4 ms of each 20. These are of the second half of a run.

| | Point p50; p99, ms | Save p50, ms | Trail p99, s |
|---|---|---|---|
| With own reviews held, and the halved fuse | 235; 4,594 | 453 | 10.7 |
| A slow fuse's rest leaves time for the next, before a step is overdue; in a longer run | 124; 625 | 463 | 7.0 |
| With the cheaper unread craft and fuse, two runs | 67, 71; 386, 451 | 197, 288 | 6.6, 6.4 |
| And the fuse pauses during folds and points ([a patch](patches/the-fuse-gives-way.patch)) | 45; 559 | 226 | 6.0 |

No query was dropped there, and the peak was 225 MB. Twenty pages that poll the fleet and the list left saves at 0.31, 0.57 and 0.87 s in three runs, on a machine whose speed varied by a third. So the targets of 400 ms and 0.5 s are met in some runs only.
The pause needs a trace function, which costs a fuse 9% and may stop it while it holds a lock. It halved the pages' tail, and gained too little otherwise.

**`--core-share` is harsher than a control group.** Each stop wakes every thread, a hundred times a second, which is charged to the craft. Under it the first row dropped half of its queries.

## An open page's memory

Among 300 standing craft, one page took a craft to between 290 and 320 MB, of which 55 are mapped files. We guessed at maps that were never freed. There were at most two, but the heap had 107 MB of holes beside 104 in use.

| Change, each with those above it | Peak, MB |
|---|---|
| Fields are solved ahead only for readers who have used them for six seconds, and arrays over 1 MiB stay out of the heap | 281, 282 |
| A fuse lets a few large reads end, and frees what they left in the old map | 275, 283 |
| Arrays over 256 KiB stay out of the heap, unless fields are read steadily | 247 to 251, in three runs |
| That begins only with the first large read | 247, 248, 248, **262, 268** |

The limit of 256 KiB alone gave 274, and trimming the heap around each fuse 290. That limit makes a fuse a quarter slower, through 16,000 page faults, and so also every craft's first. That is why we took the last row.
It passes 256 MB in some runs, probably when a drawing meets a fuse that reads wait for. A map's fields and a fuse's scratch arrays would have to shrink.

### Fewer copies of the cells

**That guess was half right.** We sampled the craft's memory and stacks every 10 ms. The peak was always the density grid. In the run that we traced over 256 MB, no fuse ran beside it, but the last map had left 19 MB of holes, which no large array can fill.
A grid may also be drawn beside a whole second map, which waits for the batch with its review.

That fleet has 43,568 cells, so each column of them takes 0.35 MB, and each copy 4.5. These are numpy's and Python's own MB, offline, by `tracemalloc`. Each row adds to the one above.

| Change | A fuser and its map, after a grid | Peak of the grid | Peak of the next fuse |
|---|---|---|---|
| Before | 78.1 | 100.3 | 100.8 |
| A pattern's cells are a view of the table of all (4.3), and a stream keeps no copy of its rows to compare with (2.1). A grid keeps slices only for the cells that are sliced, and frees its longitudes. A spent map forgets its margins' tables | 71.5 | 85.4 | 91.8 |
| Probes and extents are worked out for those who ask | 68.9 | 82.8 | 86.5 |
| A standing sensor keeps a digest of its points, and small indices. The worth of one kind of sensor is a constant | 63.8 | 77.7 | 81.5 |

Among 300 patrols the three figures went from 57, 73 and 75 to 51, 63 and 66. A fuse and a drawing take as long as before, within the noise of a busy machine.
The heap is also trimmed before the first large read that follows a fuse. That was not measured by itself.

| A real craft, on a busy machine | Before | Now |
|---|---|---|
| An open page among 300 standing craft | 256, 258, 260, 261, 261 | 229, 229, 230, 242, 243 |
| Five reads a second, and 10,000 points each 5 s, among 300 patrols (`asked_craft.py --large`), once | 232 | 223 |

Digests of patterns, points, flow lines and grids are the same to the bit, for those two fleets and for one whose watches are guessed. `test_fuse_work.py` bounds the bytes that a cell takes.

Of the 230 MB, 55 are mapped files, and about 80 are imports and the replica. SciPy's `linalg` allocates 9 of those, for four LAPACK routines. Loading its private `_flapack` alone would spare most, but would tie us to SciPy's layout.

**The 359 MB of one craft among 300 real patrols are still untraced.** No smaller trial came near:

| Among 300 recorded patrols, before these changes unless it says so | Peak, MB |
|---|---|
| Only 10,000 points, each 5 s | 193 |
| That with the earlier limits of the allocator, and points in the order asked | 219 |
| And five reads a second too | 234 |
| And on a fifth of a core; the same with today's code | 239; 242 |
| `wakemap bench` with 16 real patrols, and today's code | 127 |
