# A sector that was narrowed inflated the long run

An independent model that tested files and clocks found it. It showed 26.7 vessels for 20. A stream's box lets go of dormant cells, and a watcher needed the piece in its box. The reader now widens that box by all of the stream's traffic.

**Test.** `tests/model/test_watching.py`, `test_a_craft_whose_sector_is_narrowed_has_still_watched_the_rest`.
