# A radar's trial never ended

An independent model that tested the clients and `feed` found it. One anchored target showed 1.5 kn for a sweep every 30 s. After 150 s none of the source's 1,684 rows was saved, not even its AIS.

**Cause.** Each first motion opened the trial of 45 s anew, and rows were released only when no trial was open.

**Fix.** The wait is bounded for each row, and not for each trial. A trial that a moving target opened also ends 12 s after the last motion. Not reopening an open trial was rejected: a target that came in its last second would go unchecked.

**Test.** `readers/test_motion.py`.
