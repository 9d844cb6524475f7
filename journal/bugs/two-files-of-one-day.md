# Two files of the same hours gave a quarter of the vessels

An independent model that tested the answers found it. The second was taken for a step of the clock. Older rows now count at their dates. See [Rows in any order, on any clock](../order-and-clocks.md).

**Test.** `test_the_order_of_arrival_does_not_matter` in `tests/model/test_arrival.py`.
