# A lane that opened while craft took turns read up to a fifth low

The seeded mixes found it, and it was a third of those that failed. A pulse fades by its own stream's watch. The reader scaled it by the stream's share of all the recent
watch, which is right only for traffic that was there throughout. It now takes the share of the piece's own life.

**Test.** `tests/model/test_watching.py`, `test_a_lane_that_opens_while_craft_take_turns_has_its_recent_vessels`.
