# A long stall doubles a moored vessel's repeats

An independent model that tested the feed's fixes found it. With repeats every minute, a pause of 80 s gave 2,053 for 1,802, and one of 25 s 1,702 for 1,602.

**Cause.** A report and its repeat of a minute later arrive within 45 s, so the repeat gets another mark than other feeds gave it.

**Fix.** Going by the rows' own times would lose the repeats of a log that is replayed fast. But only a stall comes after a silence. So a line that follows one is
taken to be as late as its own time shows, by at most that silence (`sensors/stalls.py`). That gives it its mark and its age, also where all vessels are at rest.

**Open** for a source without times: after a silence, a late copy is bit for bit a fresh repeat, and dropping it would be a guess.

**Tests.** `test_a_repeat_that_a_stall_held_up_keeps_its_mark`, `test_a_stall_doubles_no_report_where_all_vessels_are_at_rest`.
