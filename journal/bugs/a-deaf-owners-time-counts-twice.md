# A lane reads a quarter low while its owner goes deaf to it

It showed in the script of an independent model that tested `feed`, once that lost no row: a density of 30 for 41.
The owner stated the time with no reports, and the neighbour then sent the reports with the same time again.

| The neighbour sends what it kept | 1 neighbour | 4 | 8 |
|---|---|---|---|
| With its time, as before | 0.75 | 0.94 | 1.17 |
| With no time, at once | 1.01 | 1.52 | 2.65 |
| Also its newest reports with no time | 1.26 | 2.06 | 3.67 |
| **With no time, once it has held the square for 30 s** | 1.01 | 1.01 | 1.01 |

These are the lane's vessels over the truth in the 145 s around the fault, with no network. Feeds that take a square together double the rows, and only doubled time had made up for that.

On real craft the script's two lanes read 35.2 vessels before, and 42.2 to 43.0 in three runs now, for 40. So that lane is now 10 to 15% high in its first minutes.
The likely cause is that the neighbour also sends, with no time, the last reports that the owner did hear. The script's density at one point on the lane's axis varies widely: it read 24, 33 and 45, beside 44 to 55 on the other lane.

[An attempt](../patches/a-deaf-owners-last-reports.patch) gave the time back to reports from over 30 s before the owner's last word that it heard the square. With reviews every 15 s, on six fresh seeds from 160100:

| The lane's vessels over the truth | Today | The attempt |
|---|---|---|
| A report every 2 s | 1.00 to 1.03 | 0.99 to 1.01 |
| Every 10 s, busy | 0.96 to 1.09 | 0.87 to 1.03 |
| Every 10 s, quieter | 1.02 to 1.08 | 0.96 to 1.01 |
| Both lanes on real craft, of 40 | 42.1 | 41.4 and 41.8 |

It only turns the error round, so it was not kept. An owner notices after 30 to 200 s and is reviewed every 16, so no fixed guess fits. The doubles also hide up to 9% of the lane's reports, which are dropped in squares that the owner still grades.
[Names of reports](../vouching-by-report.md) would tell both.

**Cost.** Those reports come 30 s later. Four other kinds of world moved by at most 2%.

**Test.** `test_a_lane_keeps_its_vessels_while_its_owner_goes_deaf_to_it`.
