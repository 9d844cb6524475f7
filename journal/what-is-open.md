# What is open before 0.7.0

This is the working list for whoever carries on. The README has every open bug with its test; this page adds the order, the leads,
and what has not been run. Delete each line as it is done.

## Losses and wrong answers, first

| What | Lead |
|---|---|
| Seven of 2,000 fresh storms fail, from four defects. Two are losses, and two came with the new spreading | [Seven storms](bugs/seven-storms.md) has each cause and fix. Each needs a scenario |
| A mend gives a fine body up after 20 s, although a keeper has it. A mender stores pieces without their head | `patches/two-losses-in-mending.patch` mends both. With it, one storm of 750 was late (78074): trace that first |
| 17 cases and five mixes of a wrong clock, replayed faster than real time, passed in 0.6.0 and now fail | Let `Lags.sailed` match rows without ids (three cases), and apply it to a forward leap for only two minutes (two). Eight need a guess that can be undone: [dating once](dating-once.md) |
| Files that overlap in part read 20 to 70% high | `watches.batches` spreads a partly stated hull as a share of seconds. State the difference of the polygons instead |
| Files of three hours read a sixth high, so New York's next half hour errs by 3.75 vessels, for 3.24 in 0.6.0 | Probably a file watches only the water that its own rows touch. It needs a test |
| Two silent callers a few minutes apart; a camera that spins; sparse AIS at a start | [Measured watching](measured-watching.md), [owned water](owned-water.md) |
| A radar beside AIS once read 18.8 vessels for 12, after 50 s on a busy machine. Nine other runs were right | Untraced. Its rows now wait up to 45 s before they are sent, which may matter |
| Gates read 10% low, and err by 12.2% for a goal of 12. Beside a berth they read high | A row weighs at most 120 s (`MOST_S`). Pay a long gap by distance over speed |
| A feed whose machine loses the time understates its spool's ages, so rows escape a discard | |
| A feed fell behind when its craft's fsync took 1.7 s | Not rerun since the client's last change |
| Density from craft that overlap has 1.37, 1.38 and 1.53 times a central counter's error, for a goal of 1.5 | It sums 2.5% low, much of that at the area's rim |
| 79 of 87 worlds are exact, for a goal of 80 | The swap at shallow crossings is untried: [two lanes in one piece](two-lanes-in-one-piece.md) |
| Craft with one digest once gave different `totals` | The order of summing is now fixed. That this was the cause is unconfirmed, and it has no test |

[The tests that are less strict than they were](eased-tests-of-0.7.0.md) are to be put back, or shown to follow from the interface.

## For the radios

Every row of the target that was measured is missed: see [frames that stand alone](frames-that-stand-alone.md). In order:

1. In a cold start, hold reviews back while the channel is over 40% full. The core must tell `node/writing/budget.py` of the load.
2. A planned backbone is the one idea that could gain both load and freshness.
3. With the bodies of craft that patrol, a return after 25 minutes is about 4 Mbit, so 30 s need about 700 kbit/s. The leaps are mostly cells.
4. After a power cut, listings and cards take 180 kB of 432.
5. The new protocol has not been tried on direct links. Keeping only one would be the largest deletion on offer.

75 real craft, two hours old, took 120 kbit/s and up to 79 s to be current, on an overloaded machine. Repeat that on a quiet one.
Not run: 300 real craft, `chaos --kbit`, 2 Mbit/s, 1,000 craft, fresh seeds, and anything beside 0.6.0.

## Not run on the present code

- The outside bug scripts at one commit. `patches/adapted-bug-scripts.patch` has their changes, of which the latest have had no second reader.
  The groups `saved`, `stuck`, `answers`, `feed` and `found` passed on earlier commits. `ais_restart_doubles` read 4.4% high, for a bound of 4.3.
  `lost_clock_doubles_backlog` now reads at another craft, since the first read under a false clock took over 6 s. That is untraced.
- The main job, `benchmarks/deployed/week.py`. Six of its seven runs passed on earlier commits, and all had exact counts.
- An independent check of the merged code, of the upgrade on radios, or with over 18 craft. The year of boots stopped at day 288.
- Fresh mixes of silent callers (`python tests/mixes.py 60 180 silent`): the first 60 guided the rules.

Used seeds are 7101 to 7105, 55101 to 55103, 61201 to 61203, 81201 to 81203 and 99301 to 99303 for worlds, and 60000 to 61999 and 70000 to 77999 for storms.

## Costs that have risen

| | 0.6.0 | Now | Aim |
|---|---|---|---|
| Lines outside `lab/` | 41,933 | 46,400 | 39,000 |
| `model/` | 8,912 | 10,400 | 8,912 |
| `replication/saving/` | 3,753 | 2,571 | 2,502 |
| A cold fuse of 30 craft, on a busy machine | 20 ms | 36 ms | |

Ablation found only about 60 lines of the model that no test needs. Not uniting silent callers' watches would save 500.
`Replica.on_vacated` and `Craft.farewell` can go. Half of a cold fuse is `Exposure.__init__`, and cores are fitted anew for each query.

## For operators

`status()`, `patterns()`, `flows()` and the asynchronous `velocity()` still return plain dicts. `match` is not on the map. Margins of the present
and of `at` are not measured, and no second harbour was tried. [Following the guide](following-the-guide.md) lists the small faults that remain.
