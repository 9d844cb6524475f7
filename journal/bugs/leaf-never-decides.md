# A craft with one neighbour never decides an old feed

An independent model that tested the core found it. **[Chained boots](../chained-boots.md) have since ended it,** with the terms that caused it. Every craft was up and joined, but a restarted one reached only one directly, and its old feed stayed `pending`.

**Cause.** `absent` needs a new term, whose opening goes straight to two keepers. Questions and votes travel on cards, but summaries do so only between keepers on radios.

**Tried on paper.** Put the opening on a card. That costs every craft a whole summary, for a craft that can save nothing anyway. It ends once a second neighbour is in reach.

**Test.** `test_craft_in_a_line_save_through_their_one_neighbour`.
