# Each route's hours

**The problem.** A body had one week for a whole stream: its vessel time added up, over its watched time united. So every route of a craft rose and fell together, a patrol's shifts passed for the traffic's,
a second sensor doubled its hours, and an hour that nobody watched looked like any other. With the weights and the long run already mended, 55% of the sweep's answers for `at` were still over a quarter off.

**The design.** Vessel time and exposure are taken over the same water and hours.

- Format 5 adds *timetables* to a body's table of hours: five bits for each of 24 hours and 7 days. Large pieces have one of their vessel time, and the largest another of their speed. A stay that has merged across gaps has one of its seconds.
- The reader rakes them to the stream's week. It takes each hour's exposure from the stays, at 48 cells of each pattern.
- The harbour, each pattern, and each stream's part of it correct the long run in turn. How far a route's hours count is estimated from how much they differ beyond chance.
- An hour of the day that nobody watched has `watched` 0. For `period=all`, each hour counts for at most one sensor.

**Options.** The sweep is seeds 0 to 99, on which these were tuned. New York holds out each day, and scores its hours by 2 km square and course.

| Design | Sweep: `at` over a quarter off | New York: deviance | New York: RMS of all vessels |
|---|---|---|---|
| 0.7.0 | | 9.81 | 5.59 |
| Timetables, with neighbouring hours always at a quarter | 6.4% | | |
| Neighbours only where vessels are few, and an odd hour trusted by itself | 6.1% | 8.92 | 5.39 |
| Hours that look alike help each other ([the patch](patches/hours-that-look-alike-help-each-other.patch)) | 6.1% | 8.94 | 5.48 |
| The third row, with half of Poisson's variance. **Chosen.** | 4.7% | 8.84 | 5.47 |
| With a quarter of it | 4.9% | 8.75 | 5.45 |

Most of what is left is quiet hours with under ten vessels in all, which are drawn towards the harbour's. The sweep's traffic is far more regular than chance.

A first trial kept a mover's hours for each 4 km square. That cannot part two sensors at one place, or serve squares of AIS, so the hours went to the stays.
A wrong guess was that what a merged stay gains comes at its end. A day of squares that came shuffled then read 12 for 10, so each gain is now filed by its own time.

**Costs.**

| | 0.7.0 | Now |
|---|---|---|
| New York's week as a file, on 12 craft: whole bodies | 159 kB | 175 kB |
| Its coarse steps, each of which covers hours | 644 kB | 779 kB |
| Its fine steps | 856 kB | 1,003 kB |
| A day-old standing craft of `fields12`: a coarse step of four batches | 2.3 B | 2.9 B |
| Its whole body | 1,574 B | 2,017 B |

The last two are from `python benchmarks/steps.py fields12 --age 24 --batches 4 --seed 120001`. With speeds for every piece, and timetables from ten minutes of vessel time, New York's coarse steps were 855 kB.
A timetable is sent again less often as it fills. The first `at` or `period=all` after a change now also pays for the hours. That has not been timed on a large fleet.

**Old bodies** of format 4 keep their bytes. All their routes have their stream's hours, as before, and a learner that goes on from one starts from those.

## Bringing `at` under 3%

These are seeds 120000 to 120149, on which the changes were tuned. Each row adds to the last that was kept. Answers come in clusters, so a share moves by about 0.3 points by chance.
New York's deviance is from another script than above, which gave 17.54 before these changes.

| Change | Over a quarter off | Mean error | New York |
|---|---|---|---|
| None | 4.0% | 7.3% | 17.54 |
| A tenth of Poisson's variance for all. Not kept | 4.2% | 7.4% | |
| Each route's variance, from the median difference of successive hours | 3.6% | 7.3% | |
| Four times as many sample cells. Not kept | 3.7% | 7.4% | |
| Raking starts from the exposure | 3.5% | 7.3% | |
| The levels that part the days keep Poisson's variance | 2.9% | 6.5% | |
| A cell's long run is that of its own hours | 2.7% | 6.3% | 17.73 |
| A route's variance is at most half of Poisson's | 2.4% | 6.2% | 17.53 |
| The harbour's hours count from half a vessel hour, and not two | 2.1% | 6.1% | |

The wrong guess was that quiet hours were simply drawn too far towards the mean. A body has only the margins of hours and days, so the finer levels were fitting what the raking had made up: one hour's right factor of 2.1 became 3.5.
And water that was watched only in a rush had that rush in its long run already, and was then multiplied by it again.

A pattern now has `watched`, and its `vessels` are those of that share, as a zone's are.
