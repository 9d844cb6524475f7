# Another craft called a pending batch invalid

An independent model found it: two craft swapped addresses, and the retry got 400 although the batch then counted.

**Cause.** Any call for another craft's feed was `invalid`.

**Fix.** Every craft answers from its replica, and waits 1.5 s for that. It says `pending` while the feed's craft or
its keepers are silent. Only then is it 400, which names the right craft. For a retired craft's feed it claims the stream.

**Left.** A batch that a running craft holds for longer than that still gets 400 elsewhere.

**Test.** `test_another_craft_does_not_call_a_pending_batch_invalid`, `test_any_craft_decides_a_batch_of_one_that_is_retired`.
