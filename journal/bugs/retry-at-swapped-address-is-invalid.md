# Another craft called a pending batch invalid

An independent model found it: two craft swapped addresses, and the retry got 400 although the batch then counted.

**Cause.** Any call for another craft's feed was `invalid`.

**Fix.** Every craft answers from its replica. Where that cannot tell, it says `pending`, and names the right craft. For a retired craft's feed it claims the stream.

At first it still said 400 after 1.5 s, if that craft and its keepers were up. That was wrong for a stalled batch, and, as another independent model showed, for
a saved one on an old feed. Asking the craft would not help: the call may be on its way there. The same model got `saved` from a keeper, while the batch's own craft
was cut off and read without it. So another craft says `saved` only once a later batch has followed.

**Test.** `tests/node/test_replies.py`, `test_any_craft_decides_a_batch_of_one_that_is_retired`.
