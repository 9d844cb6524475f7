# A retired island's stream was never settled

Found by an independent model that tried to break the new `retire`. A keeper's term got the island's coarse history first, and then refused the
fine one. [It no longer opens that term.](../handing-over.md#a-claim-that-skips-retired-craft)
`test_a_keeper_publishes_its_tail_and_opens_no_term_before_an_island_returns`, in `tests/replication/test_hand_over.py`, shows it.
