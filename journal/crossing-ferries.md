# Ferries that cross, and thin flows

**Problem.** On the New York week, the ferries that cross the Hudson were part of the river's patterns. In a harbour, a short group joins another if about 4% of its track would sit there, and velocities are blurred by 38%.
So an eastbound ferry sat with northbound traffic, 78 degrees away. Nothing ever counted *against* a seat.

The figures are from recorded summaries: four loads of the week, on 3, 6, 12 and 30 craft, and nine invented estuaries. Rows are labelled through the posterior. The two crossings are at 40.714 and 40.7625 N, each with two directions.

| Design | Directions that are their own pattern, of 16 | Track over 45° off its pattern's local course | Track listed | Patterns | An estuary's patterns |
|---|---|---|---|---|---|
| Before | 4 | 4.4% | 0.976 | 35, 32, 46, 29 | 10.4 |
| [Crossings count against every seat](patches/crossings-in-the-seating.patch) | 15 | 2.4% | 0.963 | 46, 38, 52, 40 | 14.4 |
| Seat as before, and then take out parts of which a fifth crosses the rest | 9 | 3.5% | 0.974 | 42, 37, 46, 40 | 13.9 |
| Take out parts of which 7% crosses, with 32 passes | 15 | 3.0% | 0.975 | 46, 38, 50, 38 | 12.8 |
| **The same, with 48 passes** | 15 | 3.0% | 0.975 | 46, 38, 50, 37 | 11.9 |

Simply refusing pairs that cross had failed on three craft, where gentler turns link them.

**Why the second row lost.** It changes the order in which the channels themselves merge. One of the four loads lost a waterway, the test's estuary 103 kept 0.78 of its ids for a bound of 0.8, and stubs at berths fell out of every pattern.
The kept design cannot do that, since a piece either leaves with a regular route or stays exactly where it was.

**A wrong guess.** We expected most of a ferry's track to cross the river. It is 4 to 17% for the busiest ones, since a piece's track is shared among all on its water, and there the ferry is most of the traffic. A lone vessel's scrap has 20 to 95%.
So the share says little, and the passes say much.

**The list is still a fifth longer.** On 12 craft, the new entries are the two directions of four crossings, a ferry to Liberty Island, and two approaches. Each direction of a ferry that is parted is a pattern, so that cannot be avoided.

**Ids.** With the best possible naming, the nine estuaries keep 0.861, 0.911 and 0.926 of their rows over three nights, for 0.865, 0.924 and 0.928. The second row has 0.859, 0.911 and 0.967.
New York by days keeps 0.68, 0.81, 0.80, 0.91, 0.90 and 0.95, for 0.68, 0.80, 0.77, 0.92, 0.88 and 0.95. A ferry's rows change their id once, on the day that it becomes regular.
On 16 fresh estuaries the real ids keep 0.82, 0.88 and 0.96. [Thirty others](steady-ids.md) had kept 0.82, 0.90 and 0.94.

The northbound ferry at 40.765 N stays with the Hudson, whose course it shares. Side lines that run parallel to the Staten Island ferry still join it.

## A thin flow across a busy lane

Two vessels an hour that sail 9 degrees off a lane of 300 were not listed. [An earlier attempt](counts-that-stay-wrong.md) had blamed the origin's tail, and changed that in vain. The origin did give them a piece, of 16 vessels. The reader seated it with the lane.

That seating is meant for a lane's odd vessels, which may be as few and as far off course. But those are strewn along the lane, and a flow lies along its own course. A piece's moments show which it is.
So in tidy water two pieces cross if their courses differ by five standard deviations, and each piece's long axis follows its own course. The step above then parts them, on one craft or two.
It changed no pattern of 52 recorded young worlds, also at 3.5 standard deviations, and no count among 40 maps of patrols in a tide.

## Flow lines on an island

Two channels 160 m apart share cells of 1,024 m, whose middle is on the island. Splitting such a cell gains nothing until the third level, so the origin never tries it, and its moments are those of one broad lane.
A reader that has the fleet's coastline knows better. Such a cell now seeds a line in the water on either side, and bears none out ashore. A cell with land on both sides is on a river that the coastline lacks, and keeps its line.
Without a coastline the line still ran along the island, until [cells were cut at gaps](gaps-in-cells.md).
