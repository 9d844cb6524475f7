# An hour that was watched for 50 s read empty

An independent model that tested the core found it. A lane of 40 that was watched from 07:59:10 read 1.1 at 07:30, and 25 at 08:05. Release 0.7.0 was right.

**Cause.** A body has no row for an hour of under a minute, but its stays still gave that hour exposure.

**Fix.** The reader gives such an hour the traffic of those beside it. The same script reads 41.1 and 40.4. No byte of a body changes.

**Test.** `test_an_hour_that_was_watched_for_under_a_minute_is_not_empty`, in `tests/model/test_usual.py`.
