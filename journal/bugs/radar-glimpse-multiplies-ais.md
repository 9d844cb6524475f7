# Two minutes of radar at a rush multiplied a lane by eight, for good

An independent model that tested the answers found it. Ten hours later the lane read 31 vessels for 4.

**Cause.** The two kinds' densities were compared over all their own times.

**Fix.** They are compared hour by hour, from the timetables. A rush may fill only half its hour, so if a glimpse of its peak could explain the whole difference, it is taken to. The lane reads 4.0.

**What failed.** Doubting any glimpse read 4 for 12 where a third of the vessels have AIS. Always allowing for the peak read 8.0 for 13.5 there.

**Left.** If a radar's only look is a glimpse at a rush, and about half the vessels have AIS, those without are missed. Hours are compared by the hour of the day, so one day's rush among many days is explained only in part.

**Test.** `tests/model/test_kinds.py`.
