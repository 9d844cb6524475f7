# Spare fragments on a long bridge

**Problem.** At 15% loss nearly every long reply loses a fragment. Fetching it costs a round trip at each hop, and nothing else crosses that link meanwhile.
Seven links of 2 s took 35 s for 33 kB, and [fresh tangles](bugs/lossy-links-agree-late.md) spent 4 to 5 s at each such hop.

| Option | Verdict |
|---|---|
| Notice a loss sooner | On paper, a hop still takes 3 s, so the chain takes 21 and its finding |
| Send every fragment twice | Twice the bytes, and on paper 47% of replies of 28 fragments still lose one |
| Random sums over GF(2) | Needs about two more spares, which is as much again for the usual reply of three fragments |
| **A Cauchy code over GF(256)** | Chosen. Any n of the fragments and spares will do. `bytes.translate` multiplies, so it is fifty lines of Python |

The asker says in its pull how many spares it will take: as many as fit one least round trip, for which the link would idle anyway. It asks only on a long bridge.
The sender adds 30% of a window and one more, and none if its own radio is crowded. They follow the last fragment, so a reply that loses nothing is no later for them.
The last fragment is short. It is sent three times, which spares the code any padding.

| Seven links of 2 s, 33 kB, 15% loss | Seconds |
|---|---|
| Before | 35 to 36 |
| With spares and the other mends, four seeds | 19 to 25 |
| Least possible | 12 |

**Cost.** On a long bridge, a long reply is about a third longer, and one of two fragments over twice as long, whether the link loses anything or not.
We did not make it depend on a measured loss: the first reply after a heal is the one that matters, and none is known then.

**Tests.** `tests/replication/test_lossy_links.py`, and the chain in `test_tangles.py`.
