# A trial of pages, discards and keys

A model that had written none of the code tried three designs on real craft, from the manual: [pages](../no-head-without-its-pages.md), [generations](../a-row-states-its-generation.md),
and [sensor keys](../a-key-for-each-craft.md) with [the refusals](../refusing-doubtful-writes.md). It began at bce83d7e, on four cores. Each figure is one run unless it is a range.

No count was wrong in any run. Three faults were found and mended. Sensors that state no generation still do worse than in 0.8.0 in three cases, and two of those take good rows off the map.

## The main job

`benchmarks/main_job.py` gives 16 craft the New York week, which has 163,756 usable rows. A Python `Sensor` and a live pipe add a lane each.
While the file is being saved, three craft are killed, and the fleet is split eight to eight. During the split, the pipe's craft loses its disk, two more craft and the file's feeder are killed, and the `Sensor`'s craft is discarded.
That craft is then killed, and the fleet heals. Seed 1 ran before the mends below.

| Seed | Rows sent | Rows that each craft counts | Agreement after the last save, s | Patterns | Reads checked during the faults |
|---|---|---|---|---|---|
| 1 | 166,336 | 166,336 | 0.2 | 51 | 322 |
| 2 | 166,456 | 166,456 | 0.2 | 56 | 308 |
| 3 | 166,696 | 166,696 | 0.3 | 57 | 308 |
| 4 | 166,436 | 166,436 | 0.5 | 52 | 322 |

The live sensors ran on for ten seconds after the file, so the heal had that long too. Every run kept these promises:

- No read went backwards, for a client that took its token from craft to craft, or at any craft with a good disk.
- Reads at the `Sensor`'s craft included all its saved batches, and every version vector added up to its count.
- After `settle`, all 16 gave the same patterns and the same answers at 1,600 points, to within 1e-6, for the present and for all time.
- The lane from before the discard was gone, and the other two had their speed. No status reported a loss.

## A fleet of 0.8.0, upgraded

Five craft of 0.8.0 ran with 8 or 12 kills of three craft, 2,100 or 3,300 calls on feeds of their own, and a discard. A `Sensor` and an `Operator` of 0.8.0 ran throughout, also after the upgrade.
So few craft never fill 0.8.0's shelf, so we lowered its limits to ten spare pages and two wards. A first attempt with many feeds and no calls on old ones had made no page at all.

In the runs with 8 kills, the `shelf.db` of the discarded craft was removed before the upgrade. Two disks were then emptied, one after the other.

| | Direct links, two runs | Radios that lose a tenth, two runs |
|---|---|---|
| All five answer after the upgrade, s | 2.7 to 2.8 | 2.9 to 3.1 |
| An empty disk saves, s after it listens | 0.2 to 0.3 | 2.3 to 4.1 |
| It has answered repeats of its old calls, s | 0.2 to 0.4 | 4.4 to 7.6 |
| It answers reads, s | 1.0 to 1.1 | 6.4 to 12.9 |
| Counts | Exact | Exact |

Old tokens were honoured, the discarded lane stayed gone, and the old clients needed no change. One radio run ended with one row in `off_map`, three seconds after its second empty disk began to answer. It was gone when that fleet was next started.
The pages had tens of kilobytes, so this says nothing about a year of 300 craft.

## Discards

A Python `Sensor` held backlogs through a late discard, a restore of the whole fleet on new machines, and a lost disk. Two craft's clocks jumped between boots, by a shift of Python's `time.time`.
Its two bad lanes had to go, and its four later lanes had to stay.

| Sensor | Craft | Clock errors, s | Result |
|---|---|---|---|
| Today's | Today's | 0, ±3,600, ±1e8 | Right |
| 0.8.0 | Today's | 0, ±3,600 | Right, since the name of its new feed taught the discard |
| 0.8.0 | 0.8.0 | 0, ±3,600 | Two good lanes were taken |

### A plain HTTP sensor

This one follows the manual of 0.8.0, and states no generation. Each case had three bad and three good lanes of 1,000 rows: one with no ages, one with `waited_s`, and one with `age_s`.
The discard reached its craft at once. *New machines* have their first bundles, and no memory of the discard.

| Case | 0.8.0 | Today |
|---|---|---|
| The fleet is restored, and the sensor repeats all its calls | Right | The good lanes stay. **The bad lane with no ages returns** |
| The same on new machines, after `keys` | Right | The same, once mended. Before that, both good lanes with ages were taken |
| The same before `keys`. The sensor first saves fresh rows, and then repeats a feed from after the discard | Right | **The three fresh lanes are taken.** The repeated good lanes stay |
| The same, but the sensor has kept one feed since before the discard | Right | **All six good lanes are taken** |
| On new machines, it saves only fresh rows before `keys` | Right | **All three are taken** |
| The craft retires without a save since the discard. Its calls in doubt are on a feed from after it | Right | Right |
| The same, on a feed from before it | Right | **All three good lanes are taken** |

So good rows can leave the map, though they stay counted. The last case costs only the calls in doubt. The case of new machines has no bound: it takes all that the craft saves until some command brings the discard back.
It also strikes `feed` and the Python client if they have forgotten the discard too, as after images of all machines. We did not run that.
A current bundle prevents it, and so does running `keys` before the sensors start. `tests/admin/test_plain_sensors.py` has an expected failure for each of the three kinds.

## Keys and refusals

These were tried in a new fleet and in one from 0.8.0.

| Promise | Result |
|---|---|
| A craft's own key writes at every craft, and reads nothing | Held |
| After `retire --stolen` it gets 401, also on a feed that it had opened, and after a restore of every disk | Held |
| An old fleet's shared key works until `--drop-old` | Held |
| A craft that was off refuses the stolen key once it hears | Held, about a second after its start. But all eight calls that it had taken by then were answered `pending`, and were counted. The manual now says so |
| `tracks`, `wach` and a range in kilometres are invalid. A row just outside its watch is saved, with a remark | Held |
| `restored` makes a craft's reads await every other, and refuses a wrong folder | Held |
| `pack` gives the first data once, in a private file | Held |

## The faults that were mended

| Fault | Cause | Test |
|---|---|---|
| After a restore on new machines, `keys` made a discard take the good backlog of a sensor that states no generation | A craft that had caught up took any discard for a new one | `admin/test_plain_sensors.py`, `node/test_generations.py` |
| A batch that the model failed on only with its craft's body was refused for good, with all calls behind it | Nothing but a repeat was tried. It is now [learned apart](../refusing-doubtful-writes.md#a-batch-that-the-model-fails-on) | `node/test_doubtful_writes.py`, `node/test_exact_state.py` |
| `pack` deleted the data of a running craft, and exited 0 | It knew only the craft of `wakemap up`. It now asks the ledger's lock | `admin/test_guide.py` |

The first mend has a price. In a boot from a bad disk, a discard that comes by gossip is dated by the clocks for a sensor that states nothing. A fast clock can then let a bad backlog through, which a second discard takes.

One blemish is left: for a live table on a pipe, the summary of `feed --json` gave the format as `live NMEA`.
