# A relief that saw only empty water left a closed lane active

The repair that replaced boxes by sailed squares caused it, and its author saw it: a stream with no traffic sails nowhere. Water that lay empty is now watched by a stream that took over the rest, or whose rows lie around it, unless that stream was there while the lane ran and saw none of it. See [books of time](../books-of-time.md).

**Test.** `tests/model/test_watching.py`, `test_a_relief_that_sees_only_empty_water_on_a_lane_puts_it_to_sleep`.
