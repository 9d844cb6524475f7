# A few bytes a batch

**Problem.** Every craft receives every stream's difference each second, so the radio load is the
fleet times the mean difference, plus about 2 KB/s. The prototype sent 42 B for twelve fields. Counts
must stay exact, news must go out at once, and rounding may cost a tenth of the RMSE.

**Method.** Six sectors of `fields12` (seed 3) through the real learner, with a decoder that adds up
the bits of each field. Accuracy is with true labels at 300 craft, against the same cells unrounded.

| Step | 0-10 s | 60-300 s | 300-900 s | Whole, 900 s | Rounding costs |
|---|---|---|---|---|---|
| Range code, dead-band of 1 nat (d6b5295) | 57 B | 12.8 | 9.4 | 1,373 | 1-7% |
| Coarse steps for young cells, 2.5 nats, counts share the total | 39 | 9.1 | 6.8 | 898 | 3-8% |
| Priors fitted to the bit lengths seen, review every few batches (8b1b77f) | 33 | 7.2 | 5.6 | 889 | 3-7% |
| Slopes within tracks added (b78fa31) | 34 | 8.9 | 6.9 | 1,196 | **up to 14%** |
| Finer steps, tighter band, stricter splits (e4fc39b) | 37 | 9.6 | 6.9 | 1,139 | up to 7% |

The slopes made the map a third more accurate ([speed-within-tracks.md](speed-within-tracks.md)). So
the same rounding became a larger share of the error, and some of the gain in bytes had to go back.
Re-sending a cell on any change of its slope's precision reached 4%, for 15.6 B.

**Where the bits are,** warm: 27 in counts, 24 in cells, 4 in flags and the last byte. The counts
take about 2.3 bits a component. Fifteen running-mean predictors left residuals of 2.29 to 2.44 bits,
so there is little more to find. Letting counts lag would halve the difference, and was not tried:
they are promised exact.

**Choices.**

- *A full Gaussian in each cell,* not a mean and a scatter. It doubles a cell's numbers, but 1,024 m
  cells then describe a lane 100 m wide, and cells are what cost bytes.
- *Cells start at 1,024 m.* At 2,048 m, `fields12` had 48 cells for 101 at 4% more error, but the
  error on `lanes` after an hour rose from 0.029 to 0.047 m/s.
- *The body is plain records.* Keeping it compressed would make every patch decode all of it.
- *One routine writes and reads.* The two cannot drift apart, and apply the same limits.
- *The codec was written in Cython from the start,* and [timed beside numpy](#the-kernel-beside-plain-numpy) only later. A patch
  must take 3 µs, the cost of a few numpy calls, and makes a hundred or more dependent decisions. It
  takes 0.9 to 1.8 µs.
- *Publication stayed in numpy.* Checking every touched cell in every fold took 1.1 to 1.4 ms.
  Checking at once only for news, and otherwise every few batches, made that 0.5 ms on average.

**Wrong guesses.**

- Splitting on likelihood gain looked safe. But a quarter holds two or three vessels, and its plane
  fits their own speeds: summaries of `mixed` grew from 365 to 860 B. Discounting the gain on place
  changed nothing. Adding a vessel's own speed to the variance did (387 B), and cost New York about
  0.01 nats. A high fixed threshold had starved New York of fine cells instead.
- A young cell's weight is not re-sent until it nears one pass, so shares in a map under a minute old
  were set by a few cells. The posterior now credits each cell with ten unsent seconds.

## Sizes, and the cost of rounding

One run each, on a shared 32-core AMD EPYC; times are CPU time.

Bytes of a difference, for six sectors at seed 3, through `Learner.fold` and `diff`:

| World | 0-10 s | 10-60 s | 60-300 s | 300-900 s | Whole summary at 900 s | `patch` |
|---|---|---|---|---|---|---|
| `fields12` | 37 | 10.6 | 9.6 | 6.9 | 1,139 | 1.8 µs |
| `fields4` | 28 | 6.8 | 4.4 | 3.1 | 505 | 0.9 µs |
| `mixed` | 22 | 5.1 | 4.2 | 3.5 | 422 | 0.9 µs |

With true labels at 300 craft and 300 s. Rounding is the RMSE over that of the same cells unrounded:

| World | Rounding | One point | 10,000 scattered points |
|---|---|---|---|
| `fields12` | 1.07 | 11 ms | 200 ms |
| `fields4` | 1.06 | 5 ms | 110 ms |
| `lanes` | 0.99 | 0.6 ms | 19 ms |

In the `spread` world, 95% regions covered 98.7% of fresh vessels.

## Rounding with the real learner

The figures above used true labels. With the real learner, each published cell was replaced by its
exact sums, and both maps were fused and scored: 23 kinds, seed 5, 48 craft, 300 s. The limit is 1.10.

| RMSE, published over unrounded | Geometric mean | Over the limit |
|---|---|---|
| One dead-band for all streams (a68eba8) | 1.05 | `lanes` 1.20, `narrow` 1.15, `birth` 1.12, `slow` 1.11, `hub` 1.104 |
| Narrower under 48 cells (2fb18c4) | 1.05 | `narrow` 1.14, `hub` 1.11, `lanes` 1.103, `fields4` 1.103 |

So the limit holds on average and in 19 kinds, but not in every world. `fields12` has 1.05.

On `lanes` and `narrow`, rounding alone cost 3% of 14, and the dead-band the rest: a sparse lane has
few vessels, and much of each is held back. Such streams also have few cells, so a narrow band is
cheap for them. Over eight sparse worlds it took the ratio from 1.10 to 1.055, for 0.34 B a step.
Narrowing only under 32 cells gave 1.10, with one wrong join. With the rarer reviews of
[fold-cost.md](fold-cost.md), steps at 300 craft went from 9.42 to 9.14 B on `fields12`, from 1.50 to
1.65 on `lanes`, and from 2.25 to 2.56 on `mixed`.

## The kernel beside plain numpy

The plain version subtracts the two bodies as 16-bit integers and deflates the result. Both ran in a
warm loop on 5,975 steps of `fields12`, from 60 to 300 s. No Python range coder was written.

| | Bytes a step | `diff` | `patch` |
|---|---|---|---|
| The kernel | 9.1 | 3.6 µs | 1.8 µs |
| numpy and zlib | 232 | 153 µs | 15 µs |

## What restarts cost

See [resuming.md](resuming.md).

## Format 2: gossip holds back more

Keepers now hold every batch, and a quiet stream is settled. So only the total count need be exact in
gossip, which was the option left untried above.

Each row turns one thing off. Bytes are a coarse step's, with priors fitted to each variant, for 30
craft at seeds 11 and 12. *Others* are `fields4`, `lanes`, `mixed`, `narrow` and `harbour`. The RMSE is
over that of unrounded cells, at 120, 300 and 600 s, and is uncertain by about 0.02.

| | `fields12`, 10-60 s | 60-300 s | 300-600 s | Others, 60-300 s | RMSE |
|---|---|---|---|---|---|
| All on | 5.4 | 4.4 | 2.8 | 2.0 | 1.07 |
| Every component's count exact | 11.6 | 10.8 | 9.4 | 3.7 | 1.07 |
| A review every 2 s, not 16 | 6.4 | 5.0 | 3.2 | 2.4 | 1.06 |
| New cells beside known ones do not wait | 6.5 | 4.8 | 3.0 | 2.1 | 1.07 |
| Shapes are rounded afresh each time | 5.7 | 4.6 | 2.9 | 2.1 | 1.06 |
| 0.2.0's dead-bands | 5.5 | 4.5 | 3.0 | 2.1 | 1.07 |
| No pulses | 5.3 | 4.5 | 2.9 | 2.3 | 1.09 |

Pulses take 0.3 B and pay for themselves, since the decoder shares new rows out by them. A step that is
just as guessed takes no bytes, where the coder had needed one, and most steps are.

The first version had 6.1 B at 60-300 s. Mending counts in powers of two gave 5.4. It reached 4.4 once
the stray and rest components stopped coming and going with every entering vessel, only the counts
that were off were mended, and young cells' gradients were rounded twice as coarsely.

**Where the bits are** on `fields12`: two thirds in cells, of which a change takes 46 bits and a new
one 45. Counts are down from 27 bits a step to under one.

Beside 0.2.0 on a new seed (51, six sectors), in bytes. `patch` ran on a loaded machine.

| | 0-10 s | 10-60 s | 60-300 s | 300-900 s | Whole | `patch` |
|---|---|---|---|---|---|---|
| `fields12`, 0.2.0 | 45 | 10.4 | 8.8 | 6.3 | 1,372 | 3.0 µs |
| Format 2 | 40 | 5.5 | 4.6 | 2.4 | 991 | 3.3 µs |
| `mixed`, 0.2.0 | 18 | 5.2 | 3.9 | 3.2 | 409 | 1.5 µs |
| Format 2 | 17 | 3.7 | 2.6 | 1.8 | 285 | 1.3 µs |

**What failed.**

- *Wider dead-bands* soon stop paying: most cells are sent again because their slope has moved, and
  slopes are what the accuracy rests on. A band of 3 nats in place of 2 gave 3.8 B, at an RMSE of 1.09.
- *Sending a slope by itself* (852b9ff) gave 3.7 B at 1.07, against 3.6 at 1.07 without it.
- *Leaving stale cells out of a review that news had caused* saved 0.1 B.
- *A stream's first body* is still about 300 B: 45 cells that share nothing, and 12 stamps.
- We took lagging weights for harmless, since shares come from the pulses. But on one dense field they
  cost 18% of RMSE, because the posterior trusted the cells too little. Scaling them all by what the
  pulses say left 5%. True weights for each cell did no better.
