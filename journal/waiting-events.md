# When events wait for the map

**This rule is gone.** Events now show [the cut that reads show](reads-from-a-cut.md).

## The problem

Every read must reflect the events before it. So a craft that is both watched and read [fuses for every read](shared-maps.md).
At 300 craft that took half a core at each asked craft. At 1,000 a fuse took longer than the 200 ms between two reads, and
41% of the queries were never answered.

## A fuse whose cost follows the change: the wrong guess

We had hoped that few steps change cells, so that most reads could skip the join and the fields. Recorded bodies of 300 craft in `fields12`
were replayed as the benchmark's watch delivers them: twenty steps between reads, which alternate between the list and a point.

| | A minute old | Two hours old |
|---|---|---|
| Pieces whose cells change in a second, of 3,700 | 160 to 240 | |
| Steps that change cells | 7 to 16% | 5.6% |
| Reads that need a new grouping | All | 80% |
| Fields solved again for a point, of 12 | 11 | 6.5 |
| Join and present; list; point, ms on a busy host | 41; 14; 58 | 26; 18; 49 |

Every sector holds a piece of every field, so one step touches several fields. Their scales are learned from all their cells, so no change is local.
The 44 factorisations for one young point take 14 ms by themselves, and no other line has a tenth of the whole. So there is no cheap path to find, only
small gains. Two were taken, and give the same answers:

| Change | Gain by itself |
|---|---|
| The join's edges by a native counting sort, and sums cleared only as they are used | About a tenth of a young join |
| All patterns' pulses weighed in one pass | 11 → 6 ms of every read |

Weighed, and not built:

| Idea | Why not |
|---|---|
| Round counts and times, so that steps which only count change nothing | Cells or pulses still change before most reads |
| All origins publish cells in the same second of five | It bunches the radio's bytes, and two seconds of five stay as dear |
| Update the factors by rank | Five rows a cell cost what a banded factorisation does, and new scales need one anyway |
| Fuse the own batch alone, and the rest in slices between reads | It might bring the p99 from 160 ms to 60, for a third more CPU at an asked craft |

## The trade-off

What is left is to fuse less often, which means that events wait for the next snapshot. They are then as fresh as the answers.

`wakemap bench --craft 300 --seconds 65 --warm-up 30`, seeds 9821 to 9823, in turn with `baseline`, on a machine of its own. The host was busy during the first seed. Every count was right.

| | Freshness by events, p99, s | As read, p99, s | Cores | Point p50, ms | p99 | Save p99, ms | kbit/s |
|---|---|---|---|---|---|---|---|
| Events always wait | 1.75, 1.75, 1.76 | 1.95, 1.92, 1.92 | 14.5, 11.8, 12.1 | 18, 13, 14 | 196, 149, 164 | 55, 36, 37 | 39.0, 40.2, 37.6 |
| Events at once, but `--sample 1` | 1.63, 0.89, 0.93 | 1.92, 1.92, 1.93 | 12.5, 12.0, 12.5 | 15, 15, 16 | 165, 145, 158 | 38, 36, 38 | 39.2, 40.5, 37.6 |
| `baseline` | 0.93, 0.83, 0.83 | | 21.1, 20.9, 19.3 | 98, 92, 83 | 1,020, 122, 116 | 113, 32, 30 | 75.4, 77.4, 73.6 |

With one stream watched there are only 35 samples, so that p99 is the worst of them. [The manual](../docs/benchmarks.md#direct-links) has
events at once under the full watch.

The first row is the commit "Let events always wait for the map at a craft that is read". It lost because freshness comes before CPU: a
watcher would hear of a batch after 1.75 s where the target is 1. And operators who only ask, as the map does, get its gain already, as the second row shows.

**Chosen: events wait only where reads could not keep up.** It first went by CPU time, so that a busy host alone would not set it off.
[That was a mistake](bugs/queries-queue-at-a-watched-craft.md), and it now goes by the clock.

The first rule was that a read which fuses takes more than 0.6 of the time between reads. At [1,000 craft](separate-machines.md#1000-craft-with-events-that-wait)
every query was then answered. We had guessed that 300 craft stay below it, and did not time that until a new join had made the fuse dearer. They did not:

| Seeds 9831 to 9833, 0.3.0 → that rule | Freshness, p99, s | Cores | Point p50, ms | Save p99, ms | Largest, MB | kbit/s |
|---|---|---|---|---|---|---|
| Direct | 0.92–0.93 → **1.63–1.73** | 16.9–20.0 → 17.0–18.5 | 113–135 → 111–127 | 39–51 → 40–52 | 173–181 → 198–199 | 38.1–39.9 → 37.9–39.9 |
| Radios | 1.50–1.62 → 1.96–2.02 | 17.8–21.1 → 18.8–23.4 | 109–132 → 115–155 | 77–81 → 309–341 | 184–187 → 207 | 169–188 → 147–156 |

That is the worst of both: craft went in and out of waiting, so some event of every batch was late, and most reads still fused. A larger share would not do, since
an operator who waits for each answer never asks faster than the craft fuses. So the rule is now absolute: a read that fuses takes over 0.2 s, smoothed. The
runs of 1,000 craft, where such a read takes 0.3 to 0.5 s, were not repeated.

| 0.3.0 → the absolute rule | Freshness, p99, s | Cores | Busiest craft, cores | Point p50, p99, ms | Save p99, ms | Largest, MB | kbit/s |
|---|---|---|---|---|---|---|---|
| Seed 9861; the host was busy | 0.95 → 0.94 | 21.6 → 21.7 | 0.61 → 0.72 | 173, 1,641 → 148, 467 | 104 → 60 | 174 → 202 | 39.8 → 40.2 |
| Seed 9862 | 0.92 → 0.92 | 17.8 → 19.8 | 0.50 → 0.63 | 121, 167 → 134, 203 | 39 → 43 | 181 → 205 | 38.8 → 39.1 |
| Seed 9863 | 0.92 → 0.92 | 18.3 → 19.4 | 0.51 → 0.59 | 121, 167 → 126, 187 | 40 → 42 | 182 → 197 | 37.5 → 37.9 |

So under the full watch a new fleet is 6 to 11% dearer than 0.3.0 on a quiet host. The likely cause is the new join, with half as many close pairs again; it was not timed by itself.

Even with one fuse a second the fleet takes 12 cores, of which the 280 [unasked craft](wakings.md) have about 8. And a read that follows the craft's own batch waits for
that fuse, which is the p99.
