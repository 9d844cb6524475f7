# Reads from a sheet: the plan

This was the plan. [Reads from a cut](reads-from-a-cut.md) has what was built from it.

## The problem

A read must reflect the craft's own saved batches and every event that it has sent. So a craft that is watched and read fuses for nearly every read.
The targets at 300 moving craft are 8 ms at p50 and 40 ms at p99.

The bodies of `patrol`, seed 1, with 300 craft, were recorded for a minute. Three real craft ran under `wakemap bench --operators 1`, and the read service of one
was also given the other 297 craft's recorded steps, five times a second. That leaves out the cost of their gossip. Each row is one run of 240 queries, on three cores of a busy machine.

| | Point p50, p99, ms | List | Save | Cores of the asked craft |
|---|---|---|---|---|
| A new fleet | 38, 60 | 32, 49 | 20, 32 | 0.21 |
| An hour old | 94, 126 | 78, 119 | 19, 33 | 0.42 |

The same recordings were fused offline, every fourth second. These are medians, in ms of CPU, with the first fuse in brackets. The new fleet's first fields include loading SciPy.

| Stage | A new fleet | An hour old |
|---|---|---|
| Census, join and names | 15 (33) | 38 (136) |
| The list, with exposure and the present | 46 (84) | 93 (425) |
| All fields | 13 (134) | 22 (53) |
| A point of a solved map | 1.6 | 2.6 |
| Steps that change a shape | 13% | 6% |
| Of those, the share that is news | 39% | 15% |

So a point has a floor of about 3 ms plus HTTP, and a whole solved map, a *sheet*, costs 75 to 150 ms. The list's stage is the dearest, and not the join.

## The plan

1. Reads, events and the status all show one set of summaries. A step that only counts enters it at once.
2. A craft whose shape has changed stays out until the next sheet, even if its shape changes back. Otherwise showing that sheet would take its count backwards.
3. A second thread drafts the next sheet, and only while reads keep coming. A sheet must have all its fields solved first, since maps share their normal equations.
4. A read that needs an own batch, a roster or a token beyond the sheet waits for a draft. Correctness rests on this rule alone.
5. Once the replica has been still for a second, nothing trails. So agreement is no later than today, when reads share a snapshot for a second.
6. On direct links, a craft that is read holds its own review back until a draft has it. One review in 16 s, at 150 ms, would otherwise delay about 1% of reads. On radios reviews are rare, and need no such rule.

| Weighed, and not planned | Why not |
|---|---|
| Publish the review, but answer from the old shape with the new counts | `version` would name a summary that the answer did not use |
| Adopt ids from a fuse of the neighbours alone | It is still a fuse unasked, and its vote can differ from the fleet's. No way to adopt ids without a fuse was found |

## What is ready

`tests/node/test_replies_under_faults.py` kills, pauses and parts five craft under load. Every reply must reflect the earlier saves and events of its craft, and its reader's last reply.
It then fuses afresh the versions that 150 replies name, from bodies that were noted at the driver. It passes today. A mutant that gave an older map under a newer version failed it.

`wakemap bench --craft 300 --world patrol --age 3 --operators 40` asks 200 queries a second. `--kill 0.1` adds the fault, and `--operators 1 --core-share 0.2` gives a craft on a fifth of a core.
The row "as arrays" is 10,000 points as the Python client decodes them. The last two have run with at most eight craft.
