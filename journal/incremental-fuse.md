# A fuse that costs what changed

**Problem.** A craft with an operator fuses five times a second. Each fuse joined all pieces again:
31 ms at 300 craft and 117 ms at 1,000, which was most of what a read cost. The aim was 4 and 12 ms,
with `fuse` still a pure function of the bodies.

## What changes between two reads

Recorded bodies of `fields12`, 300 craft, seed 1, about 3,700 pieces. A read sees a fifth of this.

| In one second, at age | 20 s | 50 s | 100 s | 600 s |
|---|---|---|---|---|
| Streams whose cells changed | 95 | 86 | 87 | 43 |
| Pieces whose shape changed | 158 | 280 | 263 | 95 |
| Pieces of which only the vessels changed | 24 | 14 | 19 | 15 |
| Links in all | 50,000 | 44,000 | 44,000 | 42,000 |

So about 55 pieces, or 1.5%, change for each read, and there is never a read with none.

## Options

| Option | Reasoning or result | Built |
|---|---|---|
| Round the join's inputs, so that fewer change | It would have to stop all 55 to save the grouping, and scoring 55 is cheap | No |
| Group inside tiles, and remember each tile | 6% of the streams change, so 43% of tiles of nine sectors would; and the answers would change at the borders | No |
| Keep the links in one flat list, and filter it | Three more passes over every link | No |
| **Keep each piece's links; recognise pieces by their moments** | Linking fell from 8 to 14 ms to about 1 | Yes |
| **Let a group's summed edges replace its links** | With fewer sweeps, grouping fell from 8 ms to about 2.5 | Yes |
| **Decode changed bodies together, and by columns** | One set of numpy calls, shared with the posterior. The shapes of a read at 1,000 craft fell from 2.0 to 1.0 ms by columns alone | Yes |
| Ask the processor for lists ahead of the loop | Loading the graph at 1,000 craft fell from 2.4 to 1.3 ms, with a shorter dependency chain | Yes |
| Keep freed memory in the allocator | 3 to 6% | No |

The steps' times are from a busy shared machine. Recognising pieces by content spares all
bookkeeping of streams and ids: the linker's input is one array.

Purity took four changes. A pair is scored in an order fixed by its content. A piece's friends are all
of them, not the first sixteen, and their spread is summed in integers. Ties go to the lower name. And
the cap on links is no longer "the first 96 found". None of that moved the scores: 131 exact sets of
156 before and after.

## The cap was wrong twice

A cap that depends on the order of linking needs a fresh start to be pure. We first started afresh
when any piece had 256 links, then when two such pieces met. Both looked rare on seed 1. On seed 11 at
1,000 craft the second held in every read, and the fuse took 120 ms, as slow as before (72d7c2f): young
fleets have a few pieces of very long reach. The cap now applies only when the whole map passes 64
links a piece, where `fields12` has 14. A thousand streams on one lane then cost 280 ms a fuse.

## Result

`python benchmarks/fuse_cost.py --seed 11`, on an otherwise idle 32-core AMD EPYC. The learners run
between the reads, so caches are not warm. Ranges are over the 20-second spans of all runs.

| | 411d302, three runs | e4caef8 and 6a55744, six runs | Aim |
|---|---|---|---|
| 300 craft: mean, ms | 30 to 33 | 6.7 to 9.6 to 60 s, and up to 11.7 by 100 s | 4 |
| From nothing | 82 to 129 | 36 to 59 | 60 |
| Memory at 60 s, MB | 10.0 | 7.8 | 10 |
| 1,000 craft: mean, ms | 113 to 127 | 25 to 31 | 12 |
| From nothing | 299 to 382 | 131 to 144 | |
| Memory at 40 s, MB | 30.7 | 25.2 | 25 |

The new figures include decoding the cells for the posterior, which the old ones left to the first
query, and the trials that mend split fields. On a busy machine, `lanes` at 300 craft took 1.4 ms.

**The aim for the mean is missed, by a factor of two.** What is left is flat. In a profile at 1,000 craft, before the trials of
[split-fields.md](split-fields.md) were added, grouping was 35%, numpy 18%, Python 17% and linking 19%.
Grouping, listing and naming still visit every piece. The next step would be a grouping made of local
rounds, so that a change spreads only a few sectors; we did not find one that keeps "surest first".
