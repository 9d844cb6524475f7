# A radio that was twice out of range stayed behind

An independent model that tested the radios left one craft at 496 of 750 batches.

Its first catch-up left it without the landmark that its helpers had. At the second, a leap did not fit, and it asked for the whole. But a helper
reviews a waiting ask against the asker's mirror, and turned this one back into the leap, for ever.

Now an ask is changed only if the mirror has moved since it was made. A leap that does not fit counts from any helper that was asked, and not only the last.
And after 12 s of fruitless asks of any kind, or longer on a full channel, a craft asks for the whole. That costs one whole for each such stall.

The test is `test_a_radio_that_was_twice_out_of_range_catches_up` in `tests/replication/test_tangles.py`, with a mutant.
