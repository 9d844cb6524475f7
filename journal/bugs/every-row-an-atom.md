# A busy sector filled its body with single vessels

A true day of patrols showed it: one sector of `patrol`, seed 5, had 68 pieces after two hours and 182, which is all that it may have, after five. Its whole took 7.2 kB.

When the atoms' paths are full, the oldest atoms of vessels in sight are marked to end at their next row. The next atom copied the track's fields, and the mark with them.
So each later row of that vessel became an atom, and one vessel weighed as 150 in the mixture. That is enough to found a table which no other will take in, and to make real tables seem asleep.

We first guessed that scraps crowded the large tables out of the four nearest that are scored. Favouring popular tables there changed nothing.

The next atom now begins unmarked. That sector has 14 pieces after two hours, and 17 and 2.6 kB after ten.

**Test.** `tests/model/test_learner.py`, `test_an_atom_that_is_cut_short_goes_on_as_one`.
