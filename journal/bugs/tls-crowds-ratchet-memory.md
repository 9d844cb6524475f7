# Crowds of TLS callers left a craft large

An independent model that tested the clients found it. Twelve bursts of 1,500 grew it from 83 to 520 MB, and it stayed so.

**Cause.** Each connection has a buffer of 256 kB, which comes from the heap, and the allocator kept the freed ones. The first guess was cycles that awaited the collector, but there were none.

**What failed.** Giving memory back at the moment when a hundred fewer connections were open left about 100 MB. A crowd's connections are all removed in a few turns of the loop, before their buffers are freed.

**Fix.** Such a fall now brings a `malloc_trim` in each of the next three seconds. Eight bursts of 800 left 10 MB.

**Test.** `node/test_crowds_of_callers.py`.
