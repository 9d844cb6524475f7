# Reads that share a map, and the watch that defeats them

## The problem

At 300 craft, the twenty that were asked took over half of the fleet's processor time, since almost every
read fused. An answer from a solved map takes 3 ms, and a fuse with its fields about 85.

## The rule

Reads share a snapshot for up to a second. It ends at once with the craft's own batch, a new roster or a token
from elsewhere. `/v1/status` always takes a new one, which later reads share, so none goes backwards. While
reads come more often than once a second, the next map is fused ahead, and the last read of each kind is
answered on it, which solves what such reads need.

Events are the difficulty: every read after an event must reflect it.

| Option | Verdict |
|---|---|
| A watch whose events bind no read ("Share a map among reads for up to a second, and fuse the next ahead") | Removed, and never timed on a quiet machine. Programs use the plain watch, so only the benchmark would have gained |
| Hold events back until the next map is ready | Not built. Freshness at an asked craft would become that of its readers, 2 s for 0.9 |
| **A read takes in only the craft that events named** | Chosen. Streams are independent, so any mix of their versions is a replica |

## Result

`wakemap bench --craft 300 --seconds 65 --warm-up 30` on a 32-core AMD EPYC, 0.3.0 and this in turn, a
seed for each pair. Every count was right. The benchmark watches 100 streams at every craft, unless `--sample` says otherwise.

| 0.3.0 → this | Cores | Point p50, p99, ms | Save p99, ms | 10,000 points, s | Largest, MB | As read, p99, s |
|---|---|---|---|---|---|---|
| Aim | 10 | 15, 60 | 25 | 0.6 | 160 | 2 |
| Seed 41 | 20.0 → 20.7 | 138, 285 → 134, 202 | 54 → 46 | 1.22 → 1.12 | 188 → 177 | 2.01 |
| Seed 51; the host was busy for 0.3.0 | 22.4 → 20.2 | 1,420, 4,257 → 130, 200 | 156 → 46 | 1.58 → 0.89 | 178 → 182 | 1.99 |
| Seed 42, `--sample 3` | 17.8 → 14.6 | 122, 164 → 45, 176 | 41 → 39 | 1.10 → 0.92 | 185 → 180 | 1.95 |
| Seed 52, `--sample 3` | 19.3 → 14.4 | 134, 193 → 45, 166 | 43 → 39 | 1.16 → 0.80 | 185 → 180 | 1.94 |
| Seed 43, radios of 5 km | 22.3 → 20.9 | 143, 5,712 → 127, 195 | 107 → 292 | 1.24 → 1.12 | 190 → 175 | 2.10 |
| Seed 53, a day old, this alone | 15.7 | 70, 124 | 42 | 0.87 | 204 | 1.94 |

Seeds 41 to 43 ran before the JSON from columns, the kept scratch memory and the kept groups.

**The aims for cores, queries, saves and memory are missed, and under the default watch a young fleet gains nothing.**
Every step changes counts and times, so the listing, the names and the present are done again. And 7 to 16% of steps
change cells. Twenty watched steps fall between two reads, so nine reads in ten also need the join, and two thirds of the fields.

| Streams changed, of 300; ms on one core | Join and present | List of patterns | First point |
|---|---|---|---|
| 300 | 43 | 10 | 39 |
| 20 | 28 | 11 | 26 |
| 2 | 25 | 11 | 5 |

In a fleet that fills two thirds of the machine, all of these take about twice as long.

## The limit

An unasked craft takes 27 to 30 ms a second, so 280 take 8 cores. No function has more than 5% of that: the fold
has a fifth, and the rest is some 40 datagrams and 30 wakings a second on cold caches. With one fuse a second, the
asked craft would add 4 cores. So 12 is the limit of this design, and a read that follows the craft's own batch
always waits for one fuse, which puts the p99 near 160 ms. Less needs a fuse whose cost follows the change.

## Smaller changes, each by itself

| Change | Gain |
|---|---|
| A stream's name parsed once | A list of patterns: 10 → 1.5 ms |
| Their columns gathered once | About 1.4 ms |
| JSON from columns | 10,000 points: 140 → 47 ms |
| The allocator keeps scratch arrays | 1,000 → 55 page faults and 3 ms of system time a fuse, at the same peak |
| No `scipy.special` | 24 MB and 0.14 s at an unasked craft, and 4 MB at an asked one, for 0.04 ms a batch |
| [Advances in the ledger](disk-wear.md), with all else since 0.3.0 | The New York week to five craft: 10,500 to 13,000 → 13,400 to 14,500 rows a second |

Not built: slower chores and a rarer stamp, at most 4% of an unasked craft together; two keepers at the first try,
which slows saves beside a death; and loading SciPy's LAPACK without its package, up to 20 MB through a private name.
