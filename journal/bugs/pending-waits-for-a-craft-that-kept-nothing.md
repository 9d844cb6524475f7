# A batch waited for the keeper of a bid that never won

An independent model that tested the core found it. A craft on an island bid for a term with the island's craft as keepers.
Every later claim had to hear them resign.

**A wrong guess.** We first passed over a rival that too few voters told of. It failed: the dead boot's bid is still on its
card, so after the heal the voters record it, and it looks as if it had won. That rule was removed.

**Fix.** A bid names new keepers only once a quorum of voters has been heard since the claim began.

**Test.** `test_the_keepers_of_a_bid_that_could_not_win_are_not_awaited`.

**Cost.** One round trip more to change keepers, or up to a heartbeat where voters are heard only by relay. A cut within that
moment still leaves such a bid; [that wait is needed](../waits.md).
