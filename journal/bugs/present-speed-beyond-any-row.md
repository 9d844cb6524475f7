# A present speed of 159 m/s from rows of 25

An independent model that tested the answers found it. It was seen offline. A pattern's change of speed is a factor, which a slow piece can set and a fast one then gets. The present is now held to 1.3 times the fastest cell, or the fastest piece now. The first case was not kept, so the test gives the factor directly.

**Test.** `test_the_present_is_not_much_faster_than_any_measured_speed` in `tests/model/test_posterior.py`.
