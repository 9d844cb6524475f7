# An island that was retired lost its batches

Found by an independent model that tested a fleet under faults. 10 of 40 batches were counted, also after the heal.

**Cause.** A retired craft was ignored for good.

**Fix.** It hands over when it returns. [The hand-over](../handing-over.md) has the design and its cost.

**Test.** `test_an_island_that_is_retired_hands_over_when_it_returns` in `tests/replication/test_hand_over.py`, and
`tests/node/test_retired_radio.py`.
