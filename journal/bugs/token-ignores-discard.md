# A token did not cover a discard

An independent model that tested whole fleets saw a lane discarded, took its token to a craft that had not heard, and was shown the lane again.
A token held only counts, and a discard changes none.

A read's token now also has the discards of its roster, as a second token after a comma. Tokens could always be joined so, and a fleet without
discards has the same tokens as before. A craft that lacks one waits two seconds for the roster, and then answers 503.
The roster's version was not used: a new API key would then make readers wait across a partition for nothing that they can see.

The first script expects the Python client to get an answer from the craft that is cut off. It now rightly raises `Unavailable`.
The test is `test_a_token_covers_a_discard` in `tests/node/test_never_backwards.py`.

## A count was not enough

An independent model that tested the core split a fleet, and discarded another craft on each side, from two copies of the fleet's folder.
Each side then had one discard, so each accepted the other's token, and showed the lane that was gone. The second token now has each
discarded craft's generation, which costs about three characters a discarded craft. The same test shows it, with `rival`.

## Nor was the roster

A craft that hears of its discard late puts its later rows back, if need be without a batch. An independent model that tested the core saw such a lane,
took the token to a craft with the same roster and counts, and was shown none. The second token now also has the epoch of each stream that has heeded a discard, for about 20 characters each.

The first fix took the body's generation, lest a mere change of keepers make readers wait across a partition. Another independent model showed that it missed the rows
which come back later still, by an earlier date. And any batch makes those readers wait anyway. The test is `test_a_token_covers_the_rows_that_a_late_discard_puts_back`.

**Open.** Any term raises the epoch. So once every craft is restored from copies, a token from a term after them gets 503 until that craft saves again, even if the copies
have every batch. An independent model that tested restores found it. It is only a wait, where the generation gave a wrong answer, so the epoch stays.
The test is `test_a_token_outlasts_a_restore_from_copies_that_have_every_batch`.
