# A skipped number stopped a craft's reads

An independent model that tested saving restarted a craft while its keepers were off, and skipped a number. The craft answered no read in 90 s.

`Recovery.on_call` took the gap for a hint of an image, and waited for it to be filled. `skip` now closes a feed's gap. The cost is that a sensor which skips gives no such hint.
`test_a_number_that_is_skipped_after_a_restart_holds_up_no_read` in `tests/replication/test_replies.py` shows it.
