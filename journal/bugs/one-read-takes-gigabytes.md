# One read took gigabytes, under polygons that change

An independent model that tested the API found it. Six craft stated outlines of 32 corners for eight minutes, and 10,000 points were asked for.

**Cause.** `Stays.covering` made arrays of points times stays times corners at once.

**Fix.** It works in parts of 262,144 such entries. The callers that take many points, for a read and for a stream's sheets, add each part up and keep no pairs.

**Test.** `tests/model/test_watched_once.py`, `test_many_points_under_many_outlines_take_little_memory`.
