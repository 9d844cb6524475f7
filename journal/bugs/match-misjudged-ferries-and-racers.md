# `match` listed Monday's ferries, and missed a vessel at 100 knots

**The ferries.** An independent model that tested the clients found it: after a week that ended on Sunday, all 32 weekday ferries were odd. The misfit used only the present's candidates, and a dormant route has none.
Now a pattern that has no candidate at a report takes that of all time. A vessel on a dormant route follows no pattern, as that route's rows count in `other`. It costs a second solve of the reports.

**100 knots (K37).** An earlier outside check saw it. At that speed four reports span 4.6 km, so one lies off the lane, where no pass can be compared, and the track's surprise leans to its least.
Now, if every report is over 22 m/s, one with under ten passes is judged by the counts at the best known. Slower tracks are left alone, because the rarities were fitted to them.
The rest of K37 stands: New York's water carries traffic both ways, so a reversed track is not odd there.

**Tests.** `questions/test_uneven_water.py` and `questions/test_matches.py`.
