# A craft with one neighbour never decides an old feed

An independent model that tested the core found it. **It is open.** Every craft is up and joined, but a restarted one reaches only one directly, and its old feed stays `pending`.

**Cause.** `absent` needs a new term, whose opening goes straight to two keepers. Questions and votes travel on cards, but summaries do so only between keepers on radios.

**Tried on paper.** Put the opening on a card. That costs every craft a whole summary, for a craft that can save nothing anyway. It ends once a second neighbour is in reach.

**Test.** `test_an_old_feed_ends_at_a_craft_with_one_neighbour`, expected to fail.
