# What 0.10.0's first fixes cost

Two benchmarks ran on a machine of 32 cores that ran nothing else, 0.9.0 and the new code in turn, three times each. All twelve runs passed their checks. Ranges are over the three runs, and bold ones do not overlap the old.

## Standing craft on direct links

`wakemap bench --craft 300 --seconds 90 --no-maps --seed 250001`, at fc75b45f. The host was busy during the first pair. Load is the craft's own count.

| | 0.9.0 | New |
|---|---|---|
| Cores | 18.5 to 21.4 | 18.8 to 20.9 |
| The busiest craft sends, kbit/s | 43.7 to 45.1 | **45.4 to 46.2** |
| A save's p50, ms | 32 to 45 | 33 to 38 |
| A point's p50, ms | 12.7 to 15.5 | 12.4 to 14.3 |
| A point's p99, ms | 56 to 74 | 52 to 70 |
| The fleet's memory, GB | 12.7 to 12.8 | **13.0** |

## Fairways on radios

`wakemap bench --craft 300 --world fairways --feeds 32 --range-km 5 --loss 0.1 --kbit 300 --operators 0 --no-maps --seconds 210 --warm-up 60 --seed 250002`, at 582f1cd6. Both sides had a tester's patch that adds that world and pooled feeds.

| | 0.9.0 | New |
|---|---|---|
| The busiest channel, kbit/s | 104 to 105 | **115 to 119** |
| The median channel, kbit/s | 76 to 78 | **82 to 83** |
| Cores | 9.4 to 9.7 | **10.0** |
| A save's p50, s | 2.6 | **2.7** |
| The slowest save, s | 12.9 to 13.2 | **13.6 to 20.5** |
| 99% of batches reach every craft within, s | 12.4 to 13.0 | **13.8 to 14.1** |
| Batches refused once warm | 0, 0 and 0 | 0, 5 and 1 |

**Real craft pay 13 kbit/s at the busiest place, where 3 were accepted and [the model](saving-the-tally.md) gave 4 to 5.** We did not trace the gap. Drafts of tallies are the likeliest cause, above all the whole ones that go to each new keeper. The settling of backlogs changed too.
The fixes stay, since 0.9.0 lost confirmed days without them.

## Elsewhere

- [A name's call](a-value-for-each-name.md) takes 0.74 s, for one write to disk.
- [A past question](what-a-station-lacks.md) about the whole area takes twice as long.
- The feeder, the readers and the library were not timed.
