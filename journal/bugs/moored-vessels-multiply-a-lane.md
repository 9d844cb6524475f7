# Moored vessels made a nearby ferry's gate read 21 for 6

An independent model that tested the answers found it. The cause and the fix are in [what a row stands for](../what-a-row-stands-for.md).

**Test.** `tests/model/test_looks.py`, `test_moored_vessels_lend_their_slow_reports_to_no_ferry`.
