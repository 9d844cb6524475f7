# After a lost disk, 20 vessels read 95

An independent model that checked a record of the whole fleet found it. A restore or a retirement did the same.

**Cause.** A stated range is cut to where the rows end. A body has the cut range, and a learner that went on from it cut that by the same share again. The outer ring kept its vessel time, and lost its watch.

**Fix.** The cut is a distance, and no longer a share, so a second one changes nothing. It goes by the longest range that the source has stated. By its latest, a radar that switches ranges would lose its long one.

**Test.** `tests/model/test_watched_once.py`, `test_a_range_that_was_cut_is_not_cut_again_after_a_lost_disk`.
