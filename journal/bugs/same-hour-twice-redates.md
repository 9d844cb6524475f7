# A second file of the same hour redated the map

An independent model that tested the answers found it. The cause and the fix are those of [two files of one day](two-files-of-one-day.md).

**Test.** `test_the_order_of_arrival_does_not_matter` in `tests/model/test_arrival.py`.
