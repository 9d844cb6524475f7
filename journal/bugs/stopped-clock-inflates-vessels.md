# A clock that stood made 711 vessels of 20

An independent model that tested the answers found it. Weight came in, and no watched time. Such a clock is now taken to go on at the usual pace. See [Rows in any order, on any clock](../order-and-clocks.md).

**Test.** `test_a_clock_that_stands_counts_the_vessels_that_are_there` in `tests/model/test_arrival.py`.
