# Crowds of TLS callers left a craft large

An independent model that tested the clients found it. Twelve bursts of 1,500 grew it from 83 to 520 MB, and it stayed so.

**Cause.** Each connection has a buffer of 256 kB, which comes from the heap, and the allocator kept the freed ones. The first guess was cycles that awaited the collector, but there were none.

**Fix.** The craft gives memory back whenever a hundred fewer connections are open. The same bursts now level off at 175 to 205 MB. What stays is not traced. It costs one `malloc_trim` for each hundred.

**Test.** `node/test_crowds_of_callers.py`. Its real craft kept under 60 MB in two runs, and more in a third. So the bug is partly open, and that test may fail.
