# A past figure is what was seen

## The problem

Release 0.9.0 turned each square's vessels into a rate, and multiplied that by the clock hours in which the square was watched at all. That is right for a patrol, whose gaps have nothing to do with the traffic.
But a file's watch is guessed from its rows, so its gaps are the times without traffic. [Ordinary files read from a quarter to four times the truth](bugs/past-days-were-rates-times-guessed-hours.md).

## Options

| Rule | Result |
|---|---|
| Never scale up, and keep the clock hours | A patrol that has a gate in sight for half of the time reads half of its rate. So does a sensor that truthfully states every other minute. |
| Never scale up, and give only the watched time as `hours` | Rates stay as they were. But a convoy's zone has nine times its mean, and a patrol's day has no estimate. |
| A sketch that left only AIS files unscaled | It mended the four cases. Radar files and live sensors were still scaled, and two ledgers with the same vessels would count double. |
| **Treat each gap by its cause** | Chosen. `history/tables.py` lists the three. |

We ran only the last two. The others' results follow from their definitions.

**Whether a sensor moves is read from its raster,** since the stored format had to stay. It stands if half of its whole squares were watched for 95% as long as the longest. A disc that sweeps a lane gives at most 87%.
A wrong verdict of "moves" gives 0.9.0's figure. AIS always counts as standing, since its water follows what it hears.

**A file's raster names its source.** The word that holds a guessed watch's busy hours was unused there. It now has 16 bits of the source and their complement, so a union with over 16 bits shows two sources.
One source's vessels add up, and two sources are averaged, as on the map. Release 0.9.0 ignores the word. Its own AIS rasters are taken for one source's, so two ledgers that fed the same vessels before the upgrade now count double, with the truth at the margin's low edge.

**AIS and radar are compared in each square.** The plain ratio would let a patrol's glimpse of one vessel outweigh a day of AIS. So 50 s of vessel time at the overall ratio are added to each square's.

**A place has one number of hours for each day,** and a range adds those up. Dividing a range's passages by its squares' mean hours also gives the right total, but a week of 168 hours then has about 110.

## Results

| Case, on real craft | Truth | 0.9.0 | Now, with its margin |
|---|---|---|---|
| A second file, or one mended row | 57 | 28 | 56 (38 to 75) |
| Four files by vessel | 57 | 14.5 | 58 (39 to 77) |
| Convoys | 252 | 1,070 | 255 (193 to 1,336) |
| Hourly files | 24 | 111 | 25 (18 to 149) |
| AIS beside a radar | 50 | 29 | 50 (37 to 65) |
| A week's total | 340 | 669 | 334 (253 to 1,015) |

New York's week was fed as one file to nine craft, and scored as `benchmarks/past_days.py` does, on seed 260402.

| | Error | Bias | Margin | Held |
|---|---|---|---|---|
| A gate's day, 0.9.0 | 10.3% | -2.3% | 45% | 96.7% |
| Now | 10.3% | -2.9% | 41% | 95.4% |
| A zone's day, 0.9.0 | 5.3% | -2.9% | 26% | 96.7% |
| Now | 5.9% | -3.2% | 23% | 94.7% |

Fed as shuffled daily files, gates went from 9.4% to 9.6%, and zones from 5.1% to 5.6%. The zones' margins then held 94.1%, for 95.8%. So this week, which had none of the faults, reads a little worse.
Old tallies read by the new tables give 5.4% and 5.2% for zones, so most of that comes from the stricter joins.

## A miss

The high edges of the convoys and the hourly files are still five times the figure. They hold the reading that the receiver was off in each silence, and a raster cannot refute that.
The feeder could: vessels that fall silent at the end of their lane show no outage.
