# Last month's file put today's lane to sleep

An independent model that tested the answers found it. Its dates were shifted along with the supposed step. Dates are now the rows' own. See [Rows in any order, on any clock](../order-and-clocks.md).

**Test.** `test_days_that_are_weeks_apart_may_come_in_any_order` in `tests/model/test_arrival.py`.
