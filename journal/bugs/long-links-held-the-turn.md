# Long links held the turn for wholes

Tangle 10487 took 36 s to spread, on links of 128 kbit/s that lose 15%. We had put that down to bad luck with a card.

All craft but one were level after 18 s. That one lacked four summaries of 2 kB, which all its neighbours had. It had three links with a round trip of 0.6 s, and three of 2 s.
Distant links may share one thin line, so only one at a time may bring a lane's wholes. The turn went to whichever had been held back longest. Two links of 2 s held it for 10 and 8 s, and brought three summaries between them.
The short links answered about twice a second meanwhile, each time without wholes.

A link's turn now comes later by four of its own timeouts. So short links go first, and a long one still has its turn within a bounded time.

| The tangle's first spreading, under 24 seeds of its links | Mean, s | Longest | 30 s or more |
|---|---|---|---|
| Before | 21.7 | 36 | 4 |
| With the later turns | 19.8 | 27 | 0 |

That slowed another fleet. Among 50 craft on links of 40 kbit/s that are nearly full, queues make some links seem long, and a heal took 29 or 34.5 s, for 26 or 27.5.
Going by the least round trip did not help (35.5 s), and nor did sparing radios that are known to be narrow. **The turn now comes later only at a craft whose links are all distant.** That heal takes 26 or 27.5 s again.
Ten of the 24 seeds were run again, among them the nine slowest. Those nine take 18 to 26 s, and the tenth went from 17 to 30. So these links remain near the limit.

Each figure for that heal has two values because `radio_model.py` is not deterministic, and was not before: one seed takes one of a few courses. It is not the hash seed. We suspect the random keys of its handshakes.
That proved right. When two craft say hello in the same hundredth of a second, the greater cookie goes on, which happens twice in that fleet's boot. The model now seeds the cookies' keys.
With that, seeds 1 to 6 take 27.5, 29, 34.5, 27.5, 35.5 and 36.5 s, and one more byte in each save took seed 1 to 36 s. **So that heal misses 30 s half of the time.**

Four was the only factor tried. The tangle is an ordinary test again, in `tests/replication/test_tangles.py`.

**Left.** That first spreading later ran under 37 fresh seeds, 240300 to 240336. It took 13.5 to 31.75 s, and only seed 240317 missed the 30 s.
There one craft, whose links are all distant, lacked two wholes for 20 s after its neighbours had them. We did not trace why. `tests/replication/test_open_waits.py` has that run.
