# A fold that does little

**Problem.** Every craft folds once a second, on the path of a save. In a loop a fold took 1 ms. In a
craft it finds cold caches, and each of some hundreds of numpy calls costs several times more.

**Method.** `benchmarks/fold_cost.py`: 48 processes on four cores of a shared AMD EPYC, each folding
once a second, with both commits running at the same time. Streaming 48 MB through the cache between
folds was tried first. It showed only 1.2 ms, half the real cost.

| CPU time of a fold, ms | Mean at 411d302 | Now | p99 at 411d302 | Now |
|---|---|---|---|---|
| `fields12`, 100 to 140 s | 2.51 | 1.16 | 5.96 | 3.17 |
| `lanes`, 100 to 130 s | 1.75 | 0.76 | 4.51 | 2.57 |
| `clutter`, 100 to 130 s | 3.87 | 3.13 | 7.67 | 6.65 |
| `fields12`, the first 10 s | 2.98 | 1.59 | 7.71 | 6.53 |

Two other pairs of runs gave `fields12` a p99 of 3.5 and 3.7 ms, against 5.7 and 6.1. So the mean is
halved and the p99 not quite. With false returns every batch is news, and little is gained.

**What changed.**

- *Quiet batches.* Two in three batches of `fields12` hold only known vessels. They are followed,
  summed and counted, and nothing else.
- *Rows are summed as they come,* by atom and leaf, in the kernel that already walked them for the
  slopes. Before, each batch's 200 rows were stored twice, and sorted and summed later.
- *Rarer and smaller heavy steps.* A sweep comes every 8 batches, not 5, and in quiet water tries to
  split two pieces, not six. A review comes every 16, not 8. News reviews only its own cells.
- *One heavy step a batch.* Sweeps and reviews give way to news, and a review finds stale cells in
  one batch and rounds them in another. The slowest folds had been two or three of these together.
- *A stamp* reads one header a body: 0.27 ms for 1,000 streams, from 1.95.

**Accuracy held.** Over 23 kinds, seeds 5 and 6, at 48 craft and with one reader, the geometric mean
of the RMSE went from 0.153 to 0.146 m/s, and wrong sets from 11 to 10 of 46. Most of that is chance:
with each row's error capped at 1 m/s, the mean error fell by 1%. New York, five splits at a68eba8,
went from -4.467 to -4.462 nats with 30 craft, and from -4.707 to -4.702 with 300.

Cells now change in 7 to 9% of steps, where it was 9 to 12%. A learner holds 2.3 to 2.8 MB after half
an hour or an hour of `fields12`, as before, and 6 MB at its peak. The first fold after a resume takes
6 ms for 4.

**A phase of the clock cost bytes.** When a scan ended just after a whole second, a few components had
their last row before it and the rest after, and each exception was spelled out. Steps were 23 B in
place of 13. A row in its batch's last second now takes the batch's time.

**No gain.**

- *The cold start.* Of a `fields12` stream's 425 B in its first ten seconds, 307 are the first batch:
  36 cells, 13 components and 9 stamps. Spreading them out would leave a lone batch half published.
- *Prefetching in `patch`.* It takes 2 µs warm and 5 to 11 µs on a cold body of 5 KB. Prefetching the
  old body was as often slower as faster.
- *Making each difference once.* The second one costs 4 µs.
