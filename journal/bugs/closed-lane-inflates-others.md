# A closed lane's vessels went to the other lanes

An independent model that read the [books of time](../books-of-time.md) found it: 54 for 20, as in 0.5.0. A dormant piece was expected to have no vessels, but the last pulses of a craft that had gone off still counted towards the whole harbour's. They no longer do.

**Test.** `tests/model/test_watching.py`, `test_the_last_pulses_of_a_lane_that_has_since_closed_go_to_no_other`.
