# Cutting cells at gaps

## The problem

A gate between two berths 100 m apart read 48 vessels an hour for none, with a margin that missed. A flow line ran along an island of 160 m between two channels.
Both have one cause. A cell is one Gaussian, which fills any empty water inside it. The test for a split compares a cell with its quarters, and those hold the gap just as badly.

The origin still has the moments of each leaf of 128 m, and those show the gap.

## Options

| Option | Verdict |
|---|---|
| A flag in each cell that has a gap | Not built. It changes the format, does not say where the gap is, and would widen every gate within a kilometre |
| A count of the tracks that begin in each cell | Not built. It would see a gap of any width, but tracks also begin at every sector's rim, and many radars have none |
| Only a test in the reader, for a dip at the gate | Margins held 26 to 30% of gates between berths 100 m apart. Most gaps lie inside a cell |
| Split a cell with a gap by one level | The island needs two levels, and a file may end first. Each quarter also has fewer rows to show the gap again |
| **Cut it at once into the largest cells on either side, and test for a dip in the reader** | Below |

## The origin's test

`publish/gaps.py` spreads each leaf evenly over its extent, along the cell's course and across it. A gap is a stretch with far less than the busiest on both sides, by a Poisson count. It runs only when a split is tried in vain, which is after each growth by a quarter.

| Step | Why |
|---|---|
| 7 nats along the course | Among 64 cells of random rows, chance reached 5 to 6.8. One false cut adds about 13 cells |
| 5 nats across it | Chance stayed under 4. With 9, lines kept to the island in half of the worlds of one hour, and with 5 in a fifth |
| No stretch under 64 m | At 48 m, the seams between the leaves of a slanting lane passed for gaps |
| Along the course, a leaf counts by its squared speed | Vessels that brake pile their rows up at the berths, which hid the gap. Such cells stayed 1,024 m wide |
| The gap must not recur one row away | Scans every 100 s find a regular ferry at the same spots, 500 m apart. Those cells were cut, and a gate then read 4 for 3. A test of how much of the cell is filled did not mend that, since the spots are 200 m long |

## The reader's test

`questions/berths.py` counts a gate's draws in steps to either side of the line. If a stretch at the line lacks over a third of the count, or its vessels halt, the low edge falls by twice what lacks.
The figure and the high edge stay. A strip that the sensor cannot see gives the same rows, and its vessels do cross.

| Version | Gates in New York, far from berths, whose margin begins at 0 | Near berths |
|---|---|---|
| Before | 1.4% | 7% |
| Any dip | 16% | 15% |
| Only with 3 nats of evidence | 2.4% | 21% |
| Wider stretches only bear out the narrowest | 2.4% | 14% |
| Halts in any cell of up to 1,024 m | 12.5% | 59% |
| **Halts only in short, slow cells** | 2.9% | 30% |

We had thought that a dip needs no test of chance, since to widen is always honest. But most of a harbour's gates have only a few rows in any 50 m.

## Results

These are 18 fresh worlds for each row, of two hours, with any course, 3 to 9 m/s, and 20, 60 or 150 vessels an hour.

| Berths | Reports | Margins that hold | At 20 an hour |
|---|---|---|---|
| 20 m apart, and vessels brake | 20 s | 100% | 100% |
| 60 m, and they brake | 60 s | 100% | 100% |
| 150 m, and they brake (15 worlds) | 60 s | 91% | 56% |
| 400 m, and they vanish at full speed | 60 s | 100% | 100% |
| 100 m, likewise | 20 s | 98% | 93% |
| 100 m | 60 s | 72% | 20% |
| 60 m | 20 s | 72% | 40% |
| 100 m, and as many go straight past | 20 s | 48% | |
| 60 or 150 m, they brake, and as many go past (15 worlds each) | 20 or 60 s | 76 to 84% | |
| None: an ordinary lane | 20 s | 100%, and none begins at 0 | |

| Island, in a lane of 450 m (30 worlds each) | Lines' vertices on its middle half, before | After |
|---|---|---|
| 160 m, two hours | 48% | Under 1% |
| 160 m, one hour, which is about 25 passes | 58% | 2% |
| 300 m, two hours | 22% | Under 1% |
| 100 m, six hours | 38% | 3% |

New York's week on nine craft has 10,420 cells for 10,339, and bodies of 757 kB for 751. Folding it took 0 to 8% longer in four runs on a busy machine, and a gate about a tenth longer.
A lane that passes an island has four to six times the cells there.
One fresh world of each of the 29 kinds whose craft stand has the same patterns and errors as before. Only `slow` has larger steps, of 4.0 bytes for 3.7. That was before the test of recurrence, which only withholds cuts.

## What places cannot show

Gaps along the course that lack too few rows are found by [the ends of tracks](ends-of-tracks.md). Nothing like that exists across the course.

Without a coastline the fleet knows no land. An island and open water that nobody happens to sail give the same rows, so a line can only keep to the traffic. Two cases are beyond that.

- **An island within a leaf.** A leaf keeps two moments. Vessels 44 m to either side of an island have the same as four of which two sail down the middle, where a line belongs. The test folds both worlds to the same cells.
  A line on an island under 128 m wide lies within 64 m of its shore.
- **Few passes.** In an open lane of 450 m, over one world in a hundred has a gap of 100 m after 25 passes, of 160 m after 15, and of 220 m after 10. A cut costs about 13 cells, so chance must not give one more often.

A wide island between narrow channels was missed though chance could not explain it, because the test held the gap against a stretch as wide as itself. It now takes the traffic's density from the narrowest stretch.
With 12 passes at an island of 300 m, lines ran over 64 m into it in 17% of twelve worlds, for 92%. New York's cells did not change.

## An island that few have passed

With three vessels on each side of an island of 300 m, a line ran along it in every world. A Poisson count cannot find that gap, since an empty stretch beside three passes is worth too few nats.
Yet chance does not explain it. Six passes in an open lane of 450 m leave a gap of 330 m with a chance of 5 (1 - 330/450)^6, or 0.2%. So a program could do better.

| Option | Verdict |
|---|---|
| The reader keeps lines to where the moments show traffic | Impossible. Two channels 390 m apart have the moments of an even lane of 675 m |
| The reader stops at wide cells of few passes | Not built. Every young open lane would lose its line |
| Each cell names where its traffic is | Not built. A row has three spare bits, and a merge of bodies would lose them |
| A lower threshold for the Poisson count | Not built. A cut was for good, so each false one would stay in the body |
| **Test the spacing of the passes, take the cut back when the gap fills, and give each line a margin** | Below |

**The test.** Take n passes that fall evenly over a lane of unknown width. Given the outer two, the others fall evenly between them. One spacing then exceeds a share s of that range with a chance of (1 - s)^(n - 2), and any of them with at most n - 1 times that.
`gaps.around_middle` works this out for the gap around a cell's mean, where its line runs, if no piece has traffic within 40 m of there. The cell is cut if the chance is 5% or less.
The tree remembers such cuts, and undoes each when its middle is sailed, so a false one costs bytes only while the gap lasts.

These are the worlds, of 24 with any course, in which some vertex lies over 64 m into an island of 300 m.

| Vessels on the two sides | Before | Cut at 1% | **At 5%** | At 15% |
|---|---|---|---|---|
| 4 and 1 | Not run | 2 | 0 | 0 |
| 3 and 2 | 22 | 15 | 1 | 2 |
| 3 and 3 | 24 | 7 | 2 | 1 |
| 4 and 4 | 12 | 2 | 0 | 0 |
| 6 and 2 | 6 | 0 | 0 | 0 |
| Cells in an open lane of 20 passes | 10.6 | 10.6 | 10.6 | 11.1 |

We first tried 1%, but one cell sees only some of a lane's passes, and a leaf blurs them. At 5%, under 1% of vertices lie so deep, for 77% with three on each side. Two on each side make no pattern, and have no line.
Open lanes of 6, 10 and 20 passes keep the same lines and cells. New York's week has 184 lines of 570.2 km, for 186 of 570.5, and its bodies grow by 0.09%.
Bodies of `fields12` have the same size after ten minutes, an hour and a day. Folding took 0 to 9% longer on a busy machine.
One fresh world of each of the 29 kinds whose craft stand, with 12 craft, has the same patterns and errors as before. Only `slow` has larger steps, of 5.7 bytes for 5.6.

**What is left cannot be told from the rows.** Take any rows whose gap has a chance of over 5%. In one history there is an island in that gap. In another the water is open, and one such lane in twenty or more has as wide a gap.
The fleet gets the same rows in both, and the lane's mean course lies in the gap in the second. So no program can both draw the mean course of open water and keep off such an island.
(The bound is the exact chance where the gap is over half of the range, since only one spacing can be.) That argument is about one cell's rows at one craft. It does not cover evidence that is spread over several cells, as in the three worlds above.

**So every line carries a margin, which covers all of these cases.** Let a cell's rows have a standard deviation d across its course, and let a vertex lie o to the side of their mean. Their mean square distance to the side of the vertex is o^2 + d^2.
They cannot all lie farther than its root, whatever their distribution. So some vessel passed within that distance, and a line that is deeper in an island than its margin cannot exist, but for rounding and the sensor's noise.
The margin also covers an island within a leaf. It is `line_margins_m` in the reply and the export, and a band on the page. The page, the picture and the manual say that a line is no safe water.

It held for every line in the worlds of the table, and for all 184 in New York against the vessels' tracks. It is 69, 139 and 403 m there at the tenth, fiftieth and ninetieth percentiles, and about 170 m in an open lane of 450 m. Drawing New York takes 0.75 s for 0.58.

## A gap that others sail

The cuts were first measured on New York and on young worlds, where they cost about 1%. Then a test of radios failed: an empty disk among 100 day-old craft answered after 40 s, for 30.
Twelve fields overlap there, and each piece has its own few paths, so a day gives it real gaps. Bodies had grown by 15 to 70%, and steps by up to 9%.

An island has no traffic of any piece. So a cell that shows a gap across its course is now tested again, with the leaves of all pieces in its square counted within the gap. Gaps along the course are as before, since others may well cross between two berths.

| Two day-old sectors of `fields12` | Bytes of their bodies |
|---|---|
| No cuts at gaps | 14,112 and 12,356 |
| Each piece by itself | 19,862 and 18,856 |
| With the others' traffic | 14,412 and 12,706 |

The rest is from gaps along the course.

The tests are `tests/model/test_gaps.py` and `tests/questions/test_counts.py`.
