# One poor link between two sites took over 30 s

An independent model that tested the spreading found two cases on real craft. Two sites learned apart for 25 s, and then one link joined them.

| The link | Seconds to agree | 0.5.0, one run |
|---|---|---|
| 128 kbit/s, a short round trip | 3.6 | |
| 128 kbit/s, a round trip of 1 s | **34, over 45** | Over 45, at 0.6 s |
| 256 kbit/s, a round trip of 1 s | 17, **43** | 43 |
| 300 ms each way, 5% loss | 7.8 | |
| 50 to 550 ms each way, 5% loss | **37, 42** | 27 |

**Cause.** The window ignored the product of rate and round trip, so about one fragment crossed in each round trip. And the mean spread of a burst's arrivals
was taken for the link's rate, so jitter shrank the window to one or two.

**Fix.** [A window from the rate and the least round trip](../what-a-link-can-carry.md).

**Test.** `tests/replication/test_poor_bridges.py`. In the simulation the two cases took 58 and 47 s, and now 10 to 17 and 5 to 8. The finder's script, with three craft a site, now gives 4.3 and 5.3 s on the narrow links, and 3.1 and 4.3 with jitter.
