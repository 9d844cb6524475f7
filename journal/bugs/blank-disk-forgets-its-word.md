# A lost disk said `saved`, and later answered without that batch

Storm 205835 found it, after a page had been lost everywhere. The storm reported it as a known wait, since it relabelled any violation that came while craft refused for want of a page.

**Cause.** A lost disk owes no head to its reads before its roll call ends. But it answers calls meanwhile.

**Fix.** It owes the heads that it has written, and all heads once it has said `saved` on an old feed. So it now refuses reads there, and says why. It says `saved` by no head that is set aside.
Our first fix had it owe all its own heads, and an emptied folder could then refuse for good. The reply does not wait for that note to reach the disk.
A storm relabels only a stall.

**Test.** `test_a_lost_disk_that_has_said_saved_answers_no_read_without_that_batch` in `tests/replication/test_pages.py`.
