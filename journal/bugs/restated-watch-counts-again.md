# A watch that was stated again from another GPS fix counted again

An independent model that tested the answers found it. Four batches stated the same five minutes, with fixes 3 m apart, and 20 vessels read 5.

**Cause.** A source had one set of spans, whatever the water. To let one source cover two waters, any watch of over 120 s in water that differed at all counted in full.

**Fix.** That exception is gone. If most of a watch's time is known to its source, the source's stays are asked whether they cover most of this water then, and only the rest counts.
A trial that kept spans for the last 16 waters was not taken: a moving craft pushes them out within seconds. The stays need no new state. Only a restated watch pays for the search.

**Left.** Two waters of one source and time that overlap by under half count twice in their overlap.

**Test.** `tests/model/test_watched_once.py`, `test_a_watch_that_is_stated_again_from_another_fix_counts_once`.
