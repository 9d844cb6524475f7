# A lost disk said `saved`, and later answered without that batch

Storm 205835 found it, after a page had been lost everywhere. The storm reported it as a known wait, since it relabelled any violation that came while craft refused for want of a page.

**Cause.** A lost disk owes no head to its reads before its roll call ends. But it answers calls meanwhile.

**Fix.** It owes its own heads and those of retired craft from the start, and gives no verdict on another serving craft's call until that roll call has ended. So it now refuses reads there, and says why.
A storm relabels only a stall.

**Test.** `test_a_lost_disk_that_has_said_saved_answers_no_read_without_that_batch` in `tests/replication/test_pages.py`.
