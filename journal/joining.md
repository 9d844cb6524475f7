# Joining pieces into patterns

`fuse` must turn some 3,600 pieces into patterns five times a second, with the same choices on every
processor, and with no help from the origins: their inputs may have stopped before a partition heals.
Figures are single runs on a shared machine.

## How it was fitted

Bodies from many small worlds were cached, so that a whole pass of the join over them took a second.
They were the lab's 23 kinds at 9 to 300 craft, and plain scenes from a second generator: corners,
rings, U-turns, forks, vortices and shear; with tracks, without, and as independent points; with
sectors of 2 to 40 km. An evolution strategy fitted the constants of `join.Rules` and `listing.Rules`
to the count of patterns and their purity. That generator and the fitting script were throw-away;
`tests/scenes.py` keeps the plainest scenes.

The fit rewards only what the set contains. Fitted on lanes and gentle fields, it split U-turns and
vortices. With no penalty for strangers, it let single vessels reach 13 km. Each such finding added
scenes, and the set grew from 651 worlds to 1,398, of which 1,286 are counted right. On 118 worlds
from unseen seeds, 107 are. The values are a plateau and no optimum: successive fits moved several
of them by a factor of two with little change.

## What each rule mends

| Seen | Cause | Rule |
|---|---|---|
| Forks that part gently were one pattern | A smooth field does explain both arms | Pieces abreast with open water between count against |
| Lanes broke at corners, and U-turns in the middle | Any nearby difference was a conflict | Head to tail is no conflict; opposed pieces conflict only where they overlap |
| Two of twelve fields became one, at 300 craft | For speed, unlike pieces were not compared, so only the patch where the fields coincide had a vote | Pieces on the same spot are always compared (727e394) |
| A ferry joined a lane 6 km further on | Gaps were bridged as freely for busy lanes as for rare ones | A gap costs more the busier both sides are |
| After 40 minutes, a lane's fastest vessels were a pattern | With many vessels, any difference is significant | A small piece may differ in speed from a large one on the same water |
| 600 s of vessels on random courses gave up to 45 patterns for 6 | A count of vessels is no test: any crowd can be cut into pieces | A group must be denser than the unexplained traffic (1abbd2e) |

## Speed

| Design, on 12 fields at 300 craft | Links | Join, ms |
|---|---|---|
| Every pair within reach; groups merge when each is the other's best (2d32f08) | 365,000 | 1,440 |
| Far links only from pieces outside broad fields; small groups join their best neighbour in sweeps (e1368ae) | 25,000 | 25 |
| Same-spot conflicts added; a search without branches; two sweeps a level (8f04d17) | 39,000 | 14 |

Mutual-best merging was the trap: a large group eats one small one a round. Six sweeps a level in
place of two counted one more world of 1,236 right. [incremental-fuse.md](incremental-fuse.md) goes
on from here, and [split-fields.md](split-fields.md) has the later changes to the rules.

## Ids

The id must be a function of the bodies, stay while a pattern grows, and be the older one after a
merge. A piece's first time fails the second test whenever a craft with a slow clock, or a replay,
adds a piece. So a stamp is the latest time and total count *in the replica*, which only grow.

The weakness is that one piece carries the name. Where two patterns coincide it can hop between them.
In 200 s with 36 craft, well-separated worlds (`fields4`, `opposed`, `untracked`, `clutter`) changed no
id, the crowded lane worlds 8 to 10, and `fields12` 31, counting a sudden change of size as a change.
One id in nine worlds stopped resolving. Stamping pieces later, at four vessels in place of two, changed
nothing. A majority vote would be steadier, but every origin would have to fuse the fleet's map and
copy the name into its own pieces. That was not built.

## Left unsolved

Where two lanes share water, course and speed, nothing in the summaries says which exit belongs to
which entry, because track ids end at a sector's edge. The join guesses from width, density and speed.
This is the main cause of a wrong pattern set at 300 craft.

## One world of each kind

[docs/accuracy.md](../docs/accuracy.md) has the current scores.

`wakemap score --no-central --seed 200`: one world of each of the 23 kinds, 300 craft, 300 s, without
a network, on 9 cores of a shared 32-core machine. The seed was not used for fitting.

| Figure | Result |
|---|---|
| Pattern set exact | 21 of 23. `spread` lists 8 for 7, and `harbour` 12 for 10 |
| Adjusted Rand index per pass | 0.95 to 1.00 in 21. `forks` has 0.74, where the true fields give 0.72; `harbour` has 0.86 |
| A new lane is listed after | 1 to 5 s |
| Ids that stopped resolving | None |
| A fold, mean (p99) | 0.6 to 2.4 ms (2.0 to 5.0) |
| A fuse and one point | 3 to 14 ms; 32 ms on `fields12` |
| A cold fuse | 18 to 81 ms |

With `--seed 201 --seconds 3600`, the set is exact on `fields12` with 300 craft (index 1.00), and on
`lanes` (1.00) and `clutter` (0.92) with 30. The New York week gives 44 to 72 patterns with 3 to 300 craft.
