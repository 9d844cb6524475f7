# Own reviews wait for their map

## The problem, and how we knew

Forty operators among 300 patrols lost 7 to 53% of their queries ([the second timing](reads-from-a-cut.md#the-second-timing)). A typical read was cheap, but one in a hundred took 4 to 8 s.
Each operator's queries carry the last one's token, so they stand in a line, and one such wait fills it.

Every read must have its craft's own saved batches. One batch in twenty is a review, which changes the craft's shape, so the map was given up and reads waited for a fuse.
With four real craft and the recorded steps of the others (`benchmarks/asked_craft.py`), that made a point's p99 353 ms where its p50 was 20.

## The options

| Option | What it would do | Verdict |
|---|---|---|
| Make the fuse so cheap that the wait is harmless | A later fuse costs about 0.2 s, and ten times that on a fifth of a core | Not enough |
| Delay the save until its map is ready | [A prototype's](reads-from-a-sheet.md) saves took 323 ms (p99), and 3 s on a fifth of a core | Reads would slow the sensor |
| Show the new count with the old shape, at this craft only | No wait, and nothing published changes | Refused. The reply would name a version of a summary that nobody holds, and a client that had seen the new shape elsewhere would go back |
| Every craft publishes each review a fixed number of batches late | Nothing depends on readers | Not built. All craft would pay in freshness, and a slow one would still wait |
| The batch only counts, and a later one carries the review | A point's p99: 353 to 39 ms. A list's: 178 to 17 | **Taken, on direct links** |
| Fuse the new shape during the save that carries it | Nothing is held, and the same bytes are sent. A direct save takes 30 ms, so there it gains little | **Taken, on radios,** where a save takes seconds |

We had left the fifth option out because it makes what a craft publishes depend on who reads it. That was too strict. When a review goes out already depends on the clock and on the channel's load, wherever a craft has a budget.
The fine statistics do not depend on it, the map is still a pure function of whatever was published, and a stream settles to the same body either way.

## The rules

1. They apply while the map is being read, in a fleet of 32 craft or more. A count decides that, and no measured time, so small fleets behave alike on any machine.
2. The next map is fused at once, with the review. It then waits up to three seconds for the batch that carries it, and other craft's new shapes wait with it.
3. A held review goes with the next batch once its map is ready, once nobody reads, or after ten seconds. It is dropped if the next fold does not go on from the one that made it, since its rows may never have been saved.
4. Whenever the craft's own shapes become those of the coming map, the cut moves on to that map, even if it is still being fused. The same happens when a step is overdue. Before, the fuse was wasted and begun again.
5. A craft that only settles has saved no batch, so its new shape waits for the next map like any other craft's.

Answers still rest on one rule: when a read must reflect more than the cut has, the map is given up. Reads still wait for a fuse after a boot's first batch, a discard, and four seconds without reads.
Among 300 patrols the first takes 0.8 to 1.7 s, and 6 to 14 s on a fifth of a core. Fusing unasked would end that, at every craft's cost.

## Among 300 real craft

```sh
wakemap bench --craft 300 --world patrol --age 3 --operators 40 --seconds 65 --warm-up 30 --no-maps --seed 185101
```

The two commits ran in turn on a virtual machine of 32 cores. Every count was exact. The later one also has [cheaper reads](what-a-read-costs.md), a fuse of about half the cost and [cheaper unread craft](an-unread-craft.md), which were not timed apart here.
**The host took much of the machine during the first two pairs,** so only the third shows 32 cores. Times are in milliseconds, of the warm phase, in the order of the runs.

| | c1838d8c | a8b99aed |
|---|---|---|
| Seconds for which the cores waited for the host | 660; 417; 30 | 1,095; 445; 1 |
| Queries dropped, of 7,000 | 3,057; 6,329; 1,131 | **1,367; 117;** 0 |
| A point, p50 | 9,785; never; 6,503 | 6,433; 530; 13.6 |
| In the third run: a point's p99; a list's p50 and p99 | Never; 6,482 and never | 47; 6.2 and 31 |
| A save, p99 | 1,096; 4,610; 566 | **5,420;** 2,578; 95 |
| Batches refused | 25; 620; 0 | **718;** 264; 0 |
| In the third run, a batch is in every craft's events: p50; p99 | 1,544; 10,914 | 1,170; 4,209 |
| Cores | 26.5; 25.9; 26.5 | 23.9; 23.3; 21.3 |
| The largest craft, MB | 341; 336; 347 | 347; 352; 359 |
| Queries dropped in the first 30 s, of 6,000 | 5,956; 5,946; 5,140 | 4,748; 2,212; 329 |

With all its cores the machine now drops no query once warm. That is one run, with little to spare: it misses 10 ms for a point, 14 cores and 220 MB, and still drops queries while all craft start.
A new fleet, and one in which craft are killed, were not timed.

## How it is tested

In `tests/node/test_reviews.py`, every read of a steady flight must end while the fuser stands still, on direct links and on radios. `tests/node/test_replies_under_faults.py` holds real craft's replies against fresh fuses of their versions, and requires that those craft held reviews.
The path for radios has not run on real radios among 32 craft.
