# Repeated calls left half of all rows off the map

An independent model that tested long lives had a sensor repeat 70 calls after a lost disk or a retirement, and stay on that feed for 1,130 more. 22,600 of 48,000 rows stayed in `other`.

The mend needed two single pieces at the end of the overlap. Only a feed's first 32 stayed single, and the others had made room for their blocks. A higher cap beside a fork had already failed for two running copies.

No disk now drops a piece of a craft that has two heads, calls the roll, or is retired and not accounted for. Meanwhile a feed takes 4,096 guests, or about 20 MB, and is then refused.
At first that held for repeats with `skip` too, and an independent tester showed that a sunk craft's backlog then waited for good. Those now have no cap, and their pieces stay until the hand-over.
The pieces of boots stay too, at about 200 kB a day for as long as a roll call is open.

A rollback without a trace gives no such sign, so 1,024 of the first singles of old feeds have room of their own, which is up to 5 MB more. Our first version kept only those, and the mend still failed:
it also needs the small blocks that lead on to a large one. Our second served only four feeds, and an independent tester broke it with six. [The list of caps](../caps.md) has what is left. `tests/replication/test_pieces.py` shows all this.
