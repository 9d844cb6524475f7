# A report, and the gaps

## The report

A harbour master forwards one file, which must open anywhere. Both commands are clients of existing reads, so a station gained only the field `measured`, from which the report takes its default days.

| Draw it with | Verdict |
|---|---|
| matplotlib | It is an extra, so a plain install would have no report |
| The map page's scripts | Mail programs strip scripts, and the page's parts expect a running craft |
| **SVG, written by the command** | Chosen. Two weeks of New York with twenty places take 181 kB and 2 s |

The period before stands to the left on one axis of time. Bars side by side would pair different weekdays whenever a range is no whole number of weeks.
The first version compared periods by the events' rule, which also asks that watches end at the same hour. In Chromium every row then said "not comparable", because the file ends on a Monday evening. Periods now need only like hours and water.
It also drew a zero for 30 November, of which the file has eight minutes. A short look that saw nothing is now hatched.

## Gaps

The rank is usual vessels times hours unwatched, which is the vessel-hours that went unseen, and needs no weights. By the wall's clock, a file of 2020 would make all ages alike, so they count back from the fleet's last watch, as in `export`.
Water that nobody has watched has neither figure. Guessing its traffic from its neighbours would rank the land beside each lane, in a fleet without a coastline, so the command only says how much there is.
