# Backlogs and old news outvoted right clocks

An independent model that tested the core found both. Every clock was right, yet craft "corrected" theirs, and lanes of 20 read 27 to 63.

**Cause.** A stream's time counted as a reading of its craft's clock whenever its rows had ages and it had just gone on. But a backlog's time is old, and so is the news of a craft that comes back into reach. Craft that had been misled then confirmed each other.

**Fix.** A stream votes only while its rows come under 90 s late. A vote for an earlier time counts only once that stream has kept step with real time for a few seconds. One for a later time counts at once, since no news is early.

**Cost.** A craft whose clock is fast misdates about three seconds more.

**Tests.** The last two of `tests/model/test_arrival.py`.
