# Large reads timed out, or took gigabytes in the client

An independent model that tested the clients found both.

**The timeout.** Under six patrols with outlines of 32 corners, 10,000 points took 6.7 s, and the client took five silent seconds for a dead craft. Each outline was turned anew for each of five lines, even for points far outside it.
Doing that once, and only within reach, takes 1.7 s of a core for 8.1, with the same sums (one run). Any busy craft could still be late, so during a large read the client now asks for the area three times a timeout, and waits while that is answered, for about thirteen timeouts.
A craft that falls silent is left as soon as before. Interim replies of status 102 were not used, since many clients and proxies take them for final. Smaller calls would each need a held map.

**The memory.** A grid of 400 x 400 points in New York took 3.8 GB, because all replies stayed decoded, and then all `parts`. Each reply now becomes arrays as it comes, and `parts` stay packed until they are read. `to_frame` still unpacks all of them.

**Test.** `client/test_large_reads.py`.
