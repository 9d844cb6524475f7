# After a restore, an idle craft's stream never settled

An independent model that tested backups found it: `holding_back` stayed at 1 on every craft, until all had saved again. Counts and digests were right.

**Cause.** The newest copy of that stream was a coarse one, in a checkpoint. Only a claim settles a stream without its fine body, and an idle craft made none.

**Fix.** A craft claims such a stream if it is from before its era.

**Test.** `test_an_idle_stream_whose_fine_body_is_in_no_copy_is_settled`.
