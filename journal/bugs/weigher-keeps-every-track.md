# The weigher kept every track id for ever

We found it by reading: the rewrite of [the weights](../what-a-row-stands-for.md) had dropped the use of `MAX_TRACKS`. A learner's state would have grown with each new id. No release had it.

**Fix.** The oldest quarter is forgotten beyond 8,192, as in 0.7.0.

**Test.** `tests/model/test_weights.py`, `test_the_weigher_forgets_the_oldest_of_too_many_tracks`.
