# Rows paid for a pause whose watch had been discarded

An independent model that tested the operator's tools found it. A sensor without a `watch` paused for 110 s, its craft was discarded, and it resumed. Thirty scans later a lane of 20 read 93, as in 0.7.0.

**Cause.** A discard forgets the watch, but tracks go on. So each vessel's next row paid for the pause, which no longer showed as an outage, and was not counted as watched either.

**Fix.** The first spell after a discard begins as one after an outage does. The same script reads 20.0 after pauses of 0 to 110 s.

**Cost.** The learner's format 11 has one more flag.

**Test.** The last of `tests/model/test_discarded_watches.py`.
