# Small reads skipped every line, and refusals came late

An independent model that tested the reading side found it. Twenty operators each asked a craft in New York for 500 points, or for ten vessels' forecast at an hour.
None got a 429, and another's single point took 4 to 8 s, or failed. Under a mix of reads, a 429 took up to 20 s.

**Cause.** Such a read takes a third of a second, but counted as small, so 64 queued for the map's thread. And a costly read's 2 s began only after a job of its own on that thread, which waited behind them.

**Fix.** Reads of 21 to 500 points, of up to ten vessels, and of an hour's patterns each have a line, three at once. Only eight callers of a line may await the fuse, and the others are refused after 2 s.
The single point then took at most 1.3 s, and a 429 at most 3.4 s (one run).

**Cost.** While a fuse takes over 2 s, the ninth caller of one line gets a 429, where it used to wait. The first eight can still get theirs late.
Taking the fuse's own time off one deadline would end that. It was not built, since two reads of one page would then be refused behind any long job.

**A long gate.** The same tester then showed that a gate of 32 points was still one job, of 2 to 6 s. A crowd with three of those held a single point for up to 10 s.
It is now counted in steps, with the same arithmetic, and a job takes no further step after a quarter of a second. The longest step, which finds what is in sight, takes a third of the whole.
In that crowd, a single point then took at most 2.4 s, and a 429 4.1 s. The cost is the gate's own: 9.5 s there (one run, on a busy machine).
We first made each leg a job. The gate then waited 33 times behind the crowd, took 17 s, and kept every zone out of its line meanwhile.

**Open.** Under hundreds of large reads, a 429 or a save can still take 20 s. A read has room until its body has come, and that is then decoded on the loop before the room is checked again.
Of 300 reads of 10,000 points that begin together, 236 are refused, but all 300 are decoded. `test_a_crowd_of_large_reads_is_refused_before_its_bodies_are_decoded` counts that, as an expected failure.

**Tests.** `test_a_crowd_of_costly_reads_puts_few_jobs_before_a_cheap_one` and `test_a_crowd_is_refused_although_the_fuse_lies_behind_other_jobs`, and `test_other_reads_get_a_turn_during_a_long_gate`, in `tests/node/test_downloads.py`.
