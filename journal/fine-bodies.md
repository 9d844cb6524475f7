# The fine body, and an oracle for weights

**Problem.** Leaving every fourth batch out of the statistics failed no test of 0.2.0, since only
counts were checked. [three-resolutions.md](three-resolutions.md) has the design around it.

## A weight that an outsider can compute

The weight was the tracker's own gap, which nothing else could reproduce. The options were weighed
on paper, and only the last was built.

| Option | Why not |
|---|---|
| A function of the batch alone | AIS rows a minute apart would weigh a second each. Densities and passes would be 60 times too low |
| Without ids: the time since the last row in the same square | A row every 10 s leaves the square first, and dense lanes share squares |
| Without ids: the time since the last row that dead-reckons to it | A gate that suits a noisy radar holds five neighbours in a dense lane |
| The oracle repeats the tracker | Then it is not independent, and a resumed tracker associates differently |
| **With ids, the gap since that id's last row. Without, the body states the sums that it was given** | Chosen |

So for rows without ids, the oracle checks that the cells hold what was weighed, and not the weighing.

Gaps have a blind spot: if a batch is lost *before* it is weighed, the next rows take its time, and
the totals hardly move. `Statistics.publish` therefore raises unless the counts equal the rows that it
has covered.

Moored and false rows had no sums at all, and an outsider cannot tell which rows those are. They now
share one cell that readers never see, and a discard moves everything there.

`tests/model/test_sums.py` leaves out one batch in twenty, and doubles it, on every kind of world.
It also leaves one out around a resume, a new stream and a discard. Each is caught within 60 to 140 batches.

## How fine

Bytes on `fields12`. The first row is at seed 3, and the second at seed 21 with wider dead-bands.

| Fine body | Step at 60-300 s | Settling at 300 s | Whole at 900 s |
|---|---|---|---|
| Every number at its finest step; weights in 1/64 octave (b0ea0fc) | 90 | about 1,000 | 1,680 |
| Shapes in gossip's grain, kept until 0.8 steps off; weights in 1/32 octave | 58 | 670 | 1,280 |

The second costs 0.9% of RMSE against the first (12 runs of six worlds). Weights in 1/16 octave would
save more, but one resume would then allow 4.4%, which is too near the 5% that must be caught.

We first thought the fine body's bytes were next to free, as only keepers get them. But every craft
gets the settling step, and all streams send it together when inputs stop.

## Format 1

Its reader is 140 lines of Python, where the kernel had 660. It was held against 0.2.0's own decoding
of 57 summaries from five worlds: equal components and cells, and weights within 0.2%. What 0.2.0's
dead-band had held back was never stored, so an upgraded stream lacks it.

## Cost

For each batch of `fields12`, in CPU time on a machine with more busy processes than cores: weighing
0.14 ms, the fine body 1.1, `publish` 0.33, both differences 0.05. It is some 500 small numpy calls,
and no one of them stands out. The exact state is 460 kB after 400 s, nearly all leaves.
