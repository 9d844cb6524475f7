# Long links held the turn for wholes

Tangle 10487 took 36 s to spread, on links of 128 kbit/s that lose 15%. We had put that down to bad luck with a card.

All craft but one were level after 18 s. That one lacked four summaries of 2 kB, which all its neighbours had. It had three links with a round trip of 0.6 s, and three of 2 s.
Distant links may share one thin line, so only one at a time may bring a lane's wholes. The turn went to whichever had been held back longest. Two links of 2 s held it for 10 and 8 s, and brought three summaries between them.
The short links answered about twice a second meanwhile, each time without wholes.

A link's turn now comes later by four of its own timeouts. So short links go first, and a long one still has its turn within a bounded time.

| The tangle's first spreading, under 24 seeds of its links | Mean, s | Longest | 30 s or more |
|---|---|---|---|
| Before | 21.7 | 36 | 4 |
| After | 19.8 | 27 | 0 |

Four was the only factor tried. The tangle is an ordinary test again, in `tests/replication/test_tangles.py`.
