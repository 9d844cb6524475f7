# Voters stopped after 256 unfinished bids

It was suspected from the code: a craft that reboots often in a long partition leaves a bid each time, and the stream could then never be claimed.

**Fix.** The limit is gone. A bid takes about 50 bytes, until the next term is published.

**Test.** `test_a_stream_goes_on_after_hundreds_of_bids_that_were_cut_short`.
