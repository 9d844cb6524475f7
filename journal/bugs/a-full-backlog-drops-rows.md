# A live source drops rows beyond a million, and exits 0

The manual stated the limit, and an independent model that reviewed 0.7.0 called it unsafe. A radar reaches it in under six hours without a craft.

**Fix.** The backlog goes on while its disk has 1 GB free, which is left for a craft that shares it. A feeder that had to drop rows exits 1.

A power cut still takes the last half second. Nothing can keep a datagram that is not yet on the disk, and nothing had confirmed it.

**Test.** `test_a_live_source_is_dropped_only_for_a_full_disk_and_then_fails`.
