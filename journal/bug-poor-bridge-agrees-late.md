# One poor link between two sites takes over 30 s

Open. An independent model that tested the spreading found two cases on real craft. Two sites learned apart for 25 s, and then one link joined them.

| The link | Seconds to agree | 0.5.0, one run |
|---|---|---|
| 128 kbit/s, a short round trip | 3.6 | |
| 128 kbit/s, a round trip of 1 s | **34, over 45** | Over 45, at 0.6 s |
| 256 kbit/s, a round trip of 1 s | 17, **43** | 43 |
| 300 ms each way, 5% loss | 7.8 | |
| 50 to 550 ms each way, 5% loss | **37, 42** | 27 |

**Causes,** from reading only. `Parcels._window` ignores the product of rate and round trip, so about one fragment crosses in each round trip.
And `on_fragment` takes the spread of arrivals for the link's rate; with the timeout that each address now has, jitter shrinks the window to one or two.
So the second case is worse than in 0.5.0.

No fix has been tried. `tests/replication/test_poor_bridges.py` shows both in the simulation, at 58 and 47 s.
