# A craft that other programs crowd out saves late

An independent model that tested overload had one of six craft share its core with busy programs, and killed two of its keepers. Its next save came after 55 s.
The script is gone. Two things give such a wait, and 0.5.0 has both.

**Too little of a processor.** One of eight craft took a full batch a second beside busy programs. The wait is from the kill to its next save, on a single run unless a range is given.

| Busy programs | Its share of the core | Wait, s | With 0.5.0 |
|---|---|---|---|
| 60 | 1.6% | 6.4 | 3.7 |
| 150 | 0.7% | 12.8 | 13.3 |
| 4, and the craft at `nice 19` | 0.4% | 26 to 60, in eight runs | 21 to 55, in six |

In the last row it ran for 0.08 to 0.21 s, and the kernel counted 87 to 99% of the wait as time in which it was ready to run. So the wait is its work divided by its share,
and no timeout is to blame. I had suspected [its slowed clock](../starved-fleets.md). Held to fourfold, not twentyfold, it took 26 to 30 s in three runs, and waited for the
processor 98% of that. A save needs some work, so no change of the craft bounds the wait for every share. The manual now says what share a craft needs.

**Too few voters.** Of six craft, five are voters and a new term needs four. With two keepers dead, the batch in flight stays `pending` until one returns, on idle cores too. That
is [the wait for a quorum](../waits.md). A new feed saved after 2.2 s beside 16 busy programs.

**Test.** `tests/node/test_crowded_out.py` holds that a craft with a thirtieth of a core goes on saving.

That test failed twice in the whole suite, though its saves take about 50 ms of the processor in both 0.9.0 and 0.10.0. An independent reader saw that the scenario `starved` pins 30 craft to the same core, which leaves this one far less than a thirtieth.
So it now takes the first core. We first raised its priority instead, which would have starved that scenario.
