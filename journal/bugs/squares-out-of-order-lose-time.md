# Squares that came out of order lost a quarter of their watched time

An independent model that tested the answers found it. A day's half hours came shuffled, and 10 vessels read 13.6.

**Cause.** A square keeps four stays, and a merged one is taken as evenly watched. A watch that filled its gap passed for partly known.

**Fix.** Time that the source has never stated of any water counts in full. The times of squares that came in a body count as stated, so a file is not counted again after a lost disk.
The new test showed the opposite error too: the same day again added 7%. A square's seconds are now at most the span of its stays.

**Test.** `tests/model/test_watched_once.py`, `test_squares_are_watched_for_as_long_in_any_order_and_no_longer_for_a_repeat`.
