# A first user's trial of places, events and the library

The tester had written none of this. The commands came from the manual, and the truth from the rows. The source was read too, which is how the first fault below was suspected.

## Faults

| Fault | State |
|---|---|
| **A closed lane was logged as `opened` after four weeks,** if a tenth of its traffic went on. Its true reopening was then `leapt`. | Mended. [The journal](../events.md#a-long-closure) has the rule, and one that failed. |
| **A busy lane within a dense crowd counts the crowd as its own.** | Fixed since, with `tests/model/test_lanes_in_crowds.py`. The figures are below. |
| A rise that began late in a week was told again after the weekend. | Mended. |
| Files that ogr2ogr wrote in a system with heights, such as `EPSG:32618+5703`, or in an ESRI system were refused. | Mended. |
| A name with a decomposed accent did not match that name as it is typed. | Mended for the file. A question in decomposed letters still finds nothing. |
| An incomplete report advised `--whole`, which `report` does not have. | Mended. |
| A `Map` that is stored and loaded between updates has very wide margins: 0.44 to 18 for 1.3 vessels after seven loads, and 0.27 to 99 after thirty. The count holds. | The manual now says so. |

After a closure of over four weeks with some traffic left, `opened` is followed by a `leapt`, which is true but adds nothing.

## Places, reports and events

Four craft and two stations got New York's week three times, from 20 October 2020, so that the clocks changed in the second. Each copy lacked 12% of its vessel-days. The Kill van Kull was emptied from Wednesday to Saturday of the third.
Eleven places had quotes, markup, a backslash, digits alone, and Chinese, Arabic and Cyrillic in their names.

| Trial | Result |
|---|---|
| Days against the tracks | 113 days of gates erred by 3.8% at the median, and 75 of zones by 4.1%. Every margin held. 1 November had 25 hours. |
| A partition, with the third week fed on one side and other places set on each | 35 s after it healed, both stations had equal places, days and events. |
| One station restored from before that week, and the other's disk emptied | They were equal after 25 s, with the same errors and nothing missing. |
| The same, with a craft restored too, so that no copy of its third week was left | They were equal, listed all 21 days as missing, and raised no false event, though a gate read 3 for 71. The days came back with the craft's disk. |
| The closure | **It was told for the Thursday, its second day,** within 10 s of that day's rows. The Wednesday had under 15 passages due. No other place raised anything. |
| Prometheus, with `deploy/alerts.yml` | `LaneOpenedOrClosed` and `SensorSilentAtStation` fired. For `TrafficStopped` only the metric was seen, and `TrafficLeapt` was not tried. A station that restarts counts a sensor's five minutes anew. |
| The report, in Chromium | Names stayed text, and nothing was fetched. Nine bad ranges each got their cause. |
| ogr2ogr's files in seven other forms, with NAD27, feet, heights and multi-parts | They came back to the fifth decimal. GeoPackage and GeoJSONSeq are refused with a cause. |
| `gaps`, for a lane unwatched for four days | It ranked first, with 22.5 vessel-hours for a true 21.3. |
| Six weeks of closure at a tenth, on real craft, after the mend | Nothing was logged until the day of its return, which was `opened`. |

| Seconds, on a busy machine | 11 places, 21 days known | 50 places, 56 days known |
|---|---|---|
| A report of a week | 1.9, and 7.5 while it waits for missing rows | 3.7 |
| A report of 366 days | 3.2 | 12.7 |
| `gaps` | 1.5 | 1.1 |

`places` took 1.0 s for ten places. Radios, 300 craft and a full year of rows were not tried.

## The library

Three streams of walkers in a 20 m hall gave three patterns with exact rows, and 1.25 to 1.32 walkers for a true 1.28. That held without ids, with text ids and zoned times, in 32-bit floats, around the origin, across the date line, and second by second.
Merges through chains, pickles, old copies and forked processes counted each row once, and both ends of a chain had equal patterns. Densities integrated to 1.000, and `density` to 3.88 walkers for 3.84.
Twelve kinds of bad value were refused and changed nothing. Three of them, which were no numbers, name the column but not the row.
4,700 rows took 0.3 s of CPU, 70,000 took 2.1 s, and an update each second 13 ms. A wheel was not built.

## Lanes and crowds

These went through `Map`, in a square of 8 km. One world also went to real craft, which gave the same figures to the last digit.

| World | Listed |
|---|---|
| 8, 12, 16 and 24 lanes of 10 or 12 vessels | All 60 and nothing else. Every margin held. |
| 300, 1,000 and 1,200 unrelated vessels | Nothing |
| 8 lanes of 10 among 100, in a day | All, with up to a third too many rows |
| 4 lanes of 15 among 150, in two hours | All. One read 4.7 vessels (2.9 to 7.4) for **1.6**. |
| 1 lane of 100 among 600, in an hour | It read 52 (39 to 66) for **34**. |
| 2 lanes of 80 among 600 | One was exact, and one read 65 (50 to 82) for **28**. |
| 4 lanes of 40 among 400 | Two read about 20, for **9** and **10**, outside their margins. |
| 4 lanes of 40 among 800 | `other` was 0. One read 54 (41 to 74) for **9**, with its course 33 degrees off. |

The fault is not new: 0.8.0 lists the last world as one pattern of 64 vessels.

## Past days at the edge of a watch

A lane lay from 400 m outside to 200 m inside a stated edge, on eight days. All 40 gates' margins held the vessels that were seen.
Gates of 2 km had `watched` within 0.02 of the truth. Gates of 190 m just beyond the edge read 0.02 to 0.32, and up to 20 passages that lay inside it, with the cause `unwatched`, as the manual says.

## The architecture page

A batch and a read of the map can be traced from it, and every path that it names exists. These cannot:

- The batch's steps leave out the tally. `node/storage/batch_log.py`, which feeds the tally and logs the batch, is not named, and nor is `node/past/`.
- A read of past days does not take the steps that are listed. It turns off in `node/api/routes.py` to `node/api/past.py`, `node/past/gathering.py` and `history/`.
- Places and events are not on the page, and `places.py` and `changes.py` are not in the table of packages.
- The glossary lacks *gate*, *zone*, *place*, *event* and *boot*.
