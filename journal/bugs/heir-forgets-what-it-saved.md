# A craft's reads lacked a batch that it had saved for a retired one

An independent model that tested saving killed such a craft with its keepers. Beside one other craft, all 55 of its reads then lacked the batch, which was on its own disk.

Only a craft's own heads were marked as published there, so at a boot this one was a tail again. Our first fix marked it too, but a later save that comes whole overwrites that mark.
`saved` for another craft's call now waits for the rule that reads obey: a boot must know all that the reply shows (`Heard.vouches`). The next read takes a new snapshot.
That costs a checkpoint for the first such reply, and a record for each later one. A craft that is asked about a serving craft's call says `pending` once more.

`test_a_craft_that_has_saved_a_retired_one_s_call_counts_it_after_a_crash` in `tests/replication/test_replies.py` shows it.
