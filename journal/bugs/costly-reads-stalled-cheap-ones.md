# Gates, zones, grids and flows stalled every other read

An independent model that tested the reading side found it. Twenty operators asked one craft for a gate in New York. Each waited 7 s, none got a 429, and another who asked for one point got no answer in two calls of three.

**Cause.** Only forecasts and large lists of points took turns. Up to 64 gates queued for the one thread that may use the map, with no deadline.

**Fix.** Gates and zones, grids of density, and flows at an hour each wait in a line, and are refused after 2 s. So a cheap read waits behind at most a few jobs. The wait begins after the fuse, or a slow first fuse would refuse a page's own reads.

**Cost.** Such a read takes one more hop to that thread, and a gate is no longer solved ahead on the next map. One gate of 32 points is still one job, of some seconds.

**Test.** `test_a_crowd_of_costly_reads_puts_few_jobs_before_a_cheap_one`, in `tests/node/test_downloads.py`. [More reads have since been put in line](small-reads-skipped-every-line.md).
