# A bridge's least window overflowed a thin link

Found by the project's test of an overloaded bridge of 24 kbit/s, which had passed in 0.6.0. It took 57 to 110 s to agree, for 45 to 71 before.
Every bridge had been given a window that fills 128 kbit/s, which is more than such a link's queue holds.
A bridge now loses that window, and its spare fragments, once sixteen intervals in a row show under 64 kbit/s. Six seeds then take 47 to 61 s, of which the wholes alone need 27.
[Bridges and thin lines](../bridges-and-thin-lines.md#two-regressions) has each part's gain.
`test_a_bridge_that_is_offered_more_than_it_carries_wastes_little` in `tests/replication/test_poor_bridges.py` shows it.
