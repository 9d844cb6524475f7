# A restart forgot which reports were repeats

An independent model that tested the feeders found these, and another found the last.

| How it showed | Cause | Fix |
|---|---|---|
| Three restarts made a polled list's 780 reports count as 1,218. A receiver's greeting made 364 into 552 | Only the process knew what it had heard | [Each source's last rows are kept on disk](../one-record-for-each-text.md#repeats-outlive-the-process) |
| After a restart, none of a polled list's 1,582 new reports was saved | Its first rows lay in the live hours, so it passed for their log. Each list spans minutes, so it never seemed to catch up | A text that begins with rows of the same source's last run is live. A recording has also caught up if its newest time moves no faster than the clock |
| Three restarts lost 24 of an autopilot's 193 reports | For fear of repeats, all that was older than the process was skipped | That holds only for a source of which no row is on record |
| After a power cut, a log of 1,461 reports counted as 2,239 | The spool ended in zeros, so its end was not found. A call could go out before its rows' bytes were synced | A text is compared from its start, and the spool is synced with the backlog |

**Tests.** `tests/feeder/test_one_text.py`, and `test_a_log_that_has_lost_its_end_goes_on_from_where_it_differs` in `test_texts.py`. The autopilot and the power cut were checked only with their finders' scripts.
