# Three calls froze craft for up to 32 s

An independent model that tested disks and requests found it. `POST /v1/vessels` named 10,000 reports, each of another age.

**Cause.** Each age had its own notice, and cards are compared note by note.

**Fix.** A call makes two notices at most, and past 300 or 200 kB in 8 s it gets 429. The longest wait was then 0.1 s.

**Test.** `test_a_call_makes_few_notices_whatever_its_ages_and_too_many_calls_are_refused` in `tests/node/test_sharing.py`.
