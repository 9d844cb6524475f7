# A long stall doubles a moored vessel's repeats (open)

An independent model that tested the feed's fixes found it. With repeats every minute, a pause of 80 s gave 2,053 for 1,802, and one of 25 s 1,702 for 1,602.

**Cause.** A report and its repeat of a minute later arrive within 45 s, so the repeat gets another mark than other feeds gave it.

**Why it is open.** Going by the rows' own times would give both one mark and one age. A log that is replayed fast looks the same,
and would lose its repeats. Doubling is the lesser harm.

**Test.** `test_a_repeat_that_a_stall_held_up_keeps_its_mark`, which is expected to fail.
