# Crowds that were listed, and thin lanes that were not

[The first mend for thin lanes](what-is-listed.md#ten-lanes-unlisted-one-another) left two faults. Dense crowds of unrelated vessels were listed as patterns, and some worlds of thin lanes still listed too few.

We recorded the summaries of 260 crowds, 144 worlds of 6 to 20 lanes at one craft, and 32 of lanes within a crowd (seeds from 188100000). Each rule was tried on those, on 33 loads of New York, and on 16 simulated worlds at four ages.
A lane is *plain* if it has had eight vessels, and *missing* if no piece with its place, course and speed is listed.

## Three causes

**A crowd of one speed fills a ring of velocities, and not a disc.** A wedge of it was therefore several times denser than the listing expected. A piece is now held against the vessels near its own speed, spread over all courses.

**A narrow lane was padded like a wedge.** A piece of few vessels is taken to be larger than it looks, since they may agree by chance. For twelve vessels that turned a spread of 0.012 radians into 0.23, and hid the very narrowness that shows a lane.
So the leftovers were a bug: twenty lanes of eight noisy vessels listed none, and neither did a lane of 16 among 150 unrelated vessels. A piece that is too narrow for a crowd's, in place and course together, is now taken at twice its own size.
It is also no part of the crowd. The first mend went by course alone, which chance pieces pass too, and so it needed three quarters of the stream to agree. That condition is gone.

**A craft followed only 400 vessels.** With more in sight, it let go of some after each batch, and counted them again at their next rows. Three vessels then made a piece of 32, and 2,000 made 11,456.
Where 700 came at once, none was given a piece. Vessel time was right in both cases. A craft now keeps the tracks that are in sight, up to 2,000, and nothing changes below 300.
Keeping only the confirmed ones was worse than before: the others were then taken for false returns, and one world read a quarter of its vessel time. So tracks with an id are kept too.
Those folds took less time than before, 2.4 to 3.5 s for 3.2 to 4.1. Without ids, 700 vessels that appear in one scan still read 0.88 of their vessel time, and their pieces count each twice.

## What each part gains

These rows are of the first 120 crowds, before the mend of tracks. Four of them had 500 vessels in sight.

| Rule | Crowds that list something | Plain lanes missing, of 1,127 | Of 184 within a crowd |
|---|---|---|---|
| The first mend | 25 | 77 | 44 |
| The larger of the disc and the ring | 7 | 84 | 45 |
| That, with less padding for every piece of over five vessels | 23 | 24 | 3 |
| The ring alone, times 1.5, and narrow pieces leave the crowd but stay padded | 1 | 133 | 47 |
| They are not padded, but stay in the crowd | 1 | 35 | 6 |
| Both | 2 | 34 | 5 |
| Both, with the bound on narrowness at 0.004, for 0.002 | 2 | 7 | 3 |
| No bound: each piece has the better of its padded and its bare evidence | 1 to 4 | 56 to 126 | 13 to 27 |

The two crowds that stayed were those whose vessels had been counted many times. The last choices were made without the four, on 260 crowds. A factor of 1.5 on the ring listed two of those, and 2 none.
A lane is often seated with wedges of the crowd, whose evidence is negative. Letting its own pieces suffice took the missing lanes within crowds from 8 to 2. The greatest evidence in any crowd was then 14 nats, against a bar of 22.

## Fresh seeds

The worlds were made once more, from seed 188102000, with the mend of tracks. All three rules listed the same summaries.

| | The disc, as in 0.8.0 | The first mend | Now |
|---|---|---|---|
| Of 120 crowds, those that list something | 25 | 25 | **0** |
| Plain lanes that are missing, of 1,145 | 367 | 71 | **15** |
| Those within a crowd, of 180 | 38 | 37 | **5** |
| Patterns there that hold no lane | 0 | 0 | 2 |
| Of 144 worlds, those that list under 80% of their lanes | 89 | 53 | 49 |
| Of the 108 with eight vessels a lane or more, those that list under 80% of their rows | 47 | 13 | 5 |

**The count of lanes gains little.** A quarter of the worlds have five vessels a lane, which is under the bar anywhere, and lanes that meet end to end are joined.
Of the 15 missing lanes, 14 have no piece of their own. Their craft seated them with a neighbour, in worlds of twenty lanes whose courses lie about 18 degrees apart, and no listing can part them again.
Most of those are listed with that neighbour. But two worlds of twenty lanes of five vessels listed 0 and 17% of their rows.

No pattern of New York or of the simulated worlds was lost. New York gained three in 33 loads, each with under 0.3% of the track.
Listing takes as long as before in simulated worlds, and 2.2 ms for 2.0 on New York's 1,521 pieces. Sorting by speed costs more than that, but the rounds now end once nothing changes.

## A lane took in the crowd around it

An independent trial found that a busy lane in a dense crowd read 54 vessels, with a margin of 41 to 74, for a true 9. 0.8.0 was wrong there too.
The crowd's wide pieces overlap the lane and one another, so the join seats a chain of them with it. Listing already saw that they had negative evidence, and only kept that from counting against the lane.

Listing now judges each piece. In a group that its lanes alone would list, a piece that is no lane's, and has over two nats against it, counts in `other`. We did not try to change the join, which has no measure of the crowd.

| Case | Before | After |
|---|---|---|
| Two lanes among 600 unrelated vessels, three seeds: listed rows over the lanes' own | 1.37, 1.01, 1.75 | 1.01, 1.00, 1.00 |
| 352 recorded worlds of thin lanes: patterns | 2,846 | 2,841. Of 154 pieces that left, 11 lay on a true lane |
| 76 recorded maps of the simulated kinds: patterns | 681 | 681, and 11 pieces left |
| New York on 12 craft: held-out nats | -4.504 | -4.501, and 1% of the rows go to `other` |

### That mended four of the trial's six worlds

A second reader ran the trial's worlds again. Four lanes among 800 still read 50 vessels for 9, and two among 600 read 55 for 28. There were two more causes.

**A crowd's widest piece has no course.** It held 21,673 rows beside a lane's 4,864, and covered half of the water and courses. Such a piece gives no evidence, so it never had two nats against it. It now leaves by its density alone.
Dropping every piece without a course took 213 pieces and up to 11% of the rows from New York's patterns. The rule of density takes 8 pieces from 33 loads, and none from the recorded kinds or thin lanes.

**A crowd can be all that joins two lanes.** In 2 of 24 fresh worlds, lanes 108 and 159 degrees apart stayed one pattern after it left, with their mean course. So where the crowd had most of a group's vessels, the rest is grouped again without it.
That never happened in 76 recorded maps of the simulated kinds or in 33 loads of New York, which therefore pay one more sum. In one craft's crowd, grouping and listing take 7 ms for 4.

Each draw has 24 worlds of two to four lanes among 200 to 1,200 unrelated vessels, and the first also has the trial's two.

| Seeds from | Rule | Lanes | Listed | Their margin holds | Within 5 degrees |
|---|---|---|---|---|---|
| 189300 | Pieces with a course leave | 78 | 70 | 52 | 55 |
| | Those without one too | 78 | 72 | 71 | 71 |
| 189400 | Pieces with a course leave | 72 | 58 | 52 | 53 |
| | Those without one too | 72 | 59 | 59 | 59 |
| Both | The rest is grouped again | 150 | 135 | 135 | 135 |
| 189500, drawn afterwards | Pieces with a course leave | 72 | 62 | 53 | 55 |
| | **The final rule** | 72 | 65 | 65 | 65 |

Three real craft listed four lanes of 40 among 800 (seed 189450) within 3% of their rows and 3 degrees of their courses.

**Thin lanes in dense crowds are still lost.** All but one of the 22 that are missing had 20 vessels, among 400 or more. Those that we traced had no narrow piece, since their craft had seated them with the crowd's, and no listing can part them again.
In seed 189311 a piece of the crowd's slowest vessels has almost no rivals at its speed, and is listed as a pattern of its own.
