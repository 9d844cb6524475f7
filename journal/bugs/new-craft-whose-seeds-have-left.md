# An added craft whose seeds had left never joined

Found by a review. It knew four addresses, and nobody knew its own.

**Cause.** Craft took addresses only from cards.

**Fix.** They look up the roster's host of each added craft without a card, every 5 s, and probe it. Bundles in the
folder also get new seeds with each change.

**Test.** `test_an_added_craft_joins_though_all_its_seeds_have_left` in `tests/admin/test_retiring.py`.
