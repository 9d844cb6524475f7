# A hand-over came too late for an origin that lost its disk

Found by an independent model that tried to break the new `retire`. Two keepers with a craft's last 20 batches were
retired while off, and the craft lost its disk. It claimed its stream from the third keeper and saved on, so 750 of
1,750 rows counted. Such a term is now [barred](../handing-over.md#a-claim-that-skips-retired-craft).

That left a stream which the craft had begun on an island with those two. Nobody else knew of it, and rounds were finished without retired craft, so
their hand-over was ignored.

**Fix.** A craft whose roll call has skipped a retired craft finishes no round until that is shut out. Our first version then finished on cards from before the hand-over, if
the roster came sooner than the stream. So a card's digest now also covers who is shut out.

**Cost.** Beside a sunk craft that was retired without `--stolen`, such a craft's `version` grows by 12 bytes for each new stream. The storms' check that every craft comes down to one
stream now excuses it at first, then shuts the sunk craft out and checks all.

**Left.** An origin that boots from an image [cannot tell](../losses-that-are-left.md#an-image-and-keepers-that-are-retired).

**Tests.** `test_keepers_that_return_late_bring_a_stream_that_its_origin_has_forgotten` and `test_an_origin_that_hears_of_their_shutting_out_first_awaits_their_heirs`.
