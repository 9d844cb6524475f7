# A restart dropped undated repeats

An independent model that tested the feed's fixes found it. The only feed left them "to other craft".

**Cause.** It forgot which marks it had just given.

**Fix.** They are kept in a ring on disk, which is never synced.

**Test.** `test_a_restarted_feed_does_not_give_a_repeat_the_mark_of_the_one_before`.
