# The cost of a velocity query

**Problem.** A craft with an operator fuses five times a second, and the first point on each new map
cost 11 to 16 ms at 300 craft on `fields12`. Ten thousand points took 889 ms through HTTP in a loaded
fleet, against a target of 300, and 23 MB of memory.

A point paid for all 22,000 cells in Python, and then for twelve trends, each three banded
factorisations of 361 unknowns and part of an inverse. The large query paid about equally for the
model, for 700,000 Python objects, and for printing them.

## Result

`python benchmarks/velocity.py --craft N`: CPU time in ms, with cold caches. Median (range) of three
alternating runs, on a 32-core AMD EPYC whose host was busy.

| | 411d302 | d669148 |
|---|---|---|
| One point, 300 craft | 19.4 (17.9 to 23.1) | 4.9 (4.8 to 5.3) |
| One point, 1,000 craft | 45 (44 to 46) | 13.7 (10.5 to 13.9) |
| 10,000 on a grid, 300 craft | 216 (188 to 252) | 57 (53 to 73) |
| 10,000 scattered, 300 craft | 216 (202 to 273) | 54 (53 to 56) |
| 10,000 on a grid, 1,000 craft | 493 (468 to 678) | 194 (137 to 197) |

Two later pairs, on a loaded machine, at 25114b6, where the fuser decodes changed cells for both: a point
went from 13.4 and 13.9 ms to 4.5 at 300 craft, and from 33 and 32 to 9.8 and 9.4 at 1,000. So the gain
is three to four times. **The aim for a point, 2.5 and 5 ms, is missed.** Three quarters of what is
left is the trends.

Through HTTP, to the last byte: the real handlers on stored bodies, with the client on the same core of
a heavily loaded machine. Medians of five, in ms.

| 10,000 points | 411d302 | d669148 |
|---|---|---|
| `fields12`, grid, JSON | 509, for 35 MB | 123, for 22 MB |
| Scattered | 587 | 129 |
| MessagePack | 516 | 109 |
| With a fuse seven seconds stale | 780 | 172 |
| New York at 30 craft, grid | 230 | 69 |
| Peak extra memory on `fields12`, MB | 24 | 7.8 |

At 25114b6 the grid took 101 ms, 135 with the stale fuse, and 6.0 MB.
Points that all lie on New York's traffic are the dearest: the model takes 65 to 100 ms.

## What was done

- **Nothing in Python for each cell.** A body is kept as one block, with a box and totals for each
  component. A new map only sorts those by pattern.
- **Four at once.** Four nodes, or four points, share each instruction. Lanes never mix, so a point's
  answer still does not depend on the others. The trend's sums hold means, slopes and prior as lanes,
  and its factorisation carries three right-hand sides.
- **No C library.** Series for the exponential and the angles vectorise, and give every processor the
  same bits. Before, three thresholds acted on values whose last bits could differ.
- **One solve for all points, kept small.** Strips repeated the trends and their border nodes. Answers
  wait in single precision, and are ranked 125 points at a time as they are sent. Kept in the order of
  the descent, ranking 120,000 took 16 ms of cache misses; in the order of the points, 4.
- **Replies from columns.** One kernel writes JSON or MessagePack between the fragments of a sample that
  msgspec encoded, in 9 ms for JSON.

The rewrite agreed with the old kernel to about 1e-6 on 14 maps, with the same candidates at every point.

## What lost

| Option | Measured | Why not |
|---|---|---|
| Keep the trend's normal equations between maps, as exact sums (4a6a449) | A solve: 4.1 to 3.5 ms at 300 craft, 8.9 to 6.4 at 1,000. With nothing to reuse: 4 to 7, and 10 to 17 | State and up to 3 MB, for about 0.03 core in a fleet of 300, and still short of the aim |
| Additive sums for each stream | Not built | A component has about six cells, fewer numbers than their sums |
| Keep a pattern's solved trend | Not built | About 50 cells change between two fuses, so nearly every pattern does |
| A local trend | Not built | 8 km windows had already [cost a fifth in RMSE](speed-within-tracks.md) |
| One round of MacKay's updates, not two | Saves a third of the factorising | RMSE on fields 3 to 9% worse, and New York 0.009 nats |
| Factorise two rows at once, on aligned memory | 3.8 to 4.0 ms | No gain |
| A third build, for AVX-512 | 2% of a point, 10% of 10,000 | Not worth its build |
| Fewer than seven decimals | Not built | Each is 6% of the bytes, and `mean_cov` can be 1e-5 |
| Sending while solving | Not built | Scattered points give nothing to send before the last is solved |

**Numpy.** The twelve trends alone, with scipy's sparse products and LAPACK's banded Cholesky, the
variance at one point and the prior cached, took 40 ms. Their weights equalled the dense model's to
1e-14. In the same run the old kernel's whole point took 11.4 ms, and straight after it the new one's
3.9. The nodes have no numpy version but the dense one.

## Wrong guesses

- One 256-bit vector type, compiled for AVX2 and for the baseline, looked portable. Without AVX2, GCC
  keeps such a vector in memory: a point took 25 ms, worse than before. As a pair of native vectors
  it takes 5.9 ms, against 3.8 with AVX2. The price is C++ for the operators, and a second build.
- `-O3` in a kernel's header is overridden by the `-O2` in `setup.py`. Until the small loops were
  unrolled by flag, a point took 8 ms.
- As C++, a function that only prefetches was deleted, and a point at 1,000 craft went from 8 to 11 ms.
- Cython makes a Python integer for `abs` of an `int64_t`. That was three quarters of the JSON writer.
