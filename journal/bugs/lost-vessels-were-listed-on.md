# Lost vessels that a table went on listing were counted

An independent model that fed inputs of kinds that people have found it. Each was repeated for an hour at one spot and 10 kn, with the time of each poll. That gave 26.7 vessels for 4.9.

**Cause.** Only legs that moved were judged.

**Fix.** A table's row is skipped if it repeats its vessel's place and velocity for 200 m of way, and for longer than the source takes to renew 99% of its moving vessels. The first version lacked the last condition, and would have dropped most rows of a list that is polled faster than it is renewed. None of New York's 171,666 rows is skipped.

**Test.** `readers/test_motion.py`.
