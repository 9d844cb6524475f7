# Pieces that no craft had kept a head from settling

Storm 203435 left a head unsettled for over 30 s, after 48 bad disks.

**Cause.** A card takes only so many wanted names, and each set of them was shown for 25 s. An unmendable fork wanted hundreds of lost pieces, and the fine body waited its turn among them.

**Fix.** Pieces take turns among themselves. No craft has to say that it lacks one, so their turn is 5 s on direct links. A card can now hold twice as many names.

**Test.** `test_pieces_that_no_craft_has_do_not_keep_a_fine_body_off_the_card` in `tests/replication/test_links.py`.
