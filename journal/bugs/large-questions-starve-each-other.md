# Large forecasts all timed out, and slow readers pinned their answers

An independent model that tested the server found it. Of twenty operators who each asked for a forecast of a second, none got an answer or a 429. Thirty slow readers held 330 MB, where the bound is 48 MiB.

**Cause.** Forecasts and matches had a path of their own. It served all callers in turns, and replied outside every bound.

**Fix.** They go through `Downloads`, as many points do. Large answers are solved one after another, and one that has waited two seconds gets 429. The cost is that a caller with a long timeout, who used to wait for its points, must now retry. The Python clients do.

**Test.** `node/test_downloads.py`, the tests of turns and of unsent answers.
