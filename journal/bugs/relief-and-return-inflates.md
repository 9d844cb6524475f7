# A craft that was relieved and came back counted the long run twice

An independent model that read the repairs to the clock found it: 30 vessels for 20. A reader knew only how long each stream had watched, so it could not tell turns from watching side by side. A body now lists its last eight outages, and the reader takes the union. See [books of time](../books-of-time.md).

**Test.** `tests/model/test_watching.py`, `test_craft_that_take_turns_count_the_lane_once`.
