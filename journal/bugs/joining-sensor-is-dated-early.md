# A sensor that joined an hour ahead dated its lane an hour early

An independent model that tested the clocks found it. A new piece is given the age of its rows, up to a minute of the stream's watch. That reached back across the leap, and went into the new
sensor's book, which was then moved back by the hour. Such an age now ends where that book begins.

**Left.** For the half minute until the two clocks are tied, `vessels` is off by up to a half.

**Test.** `tests/model/test_clocks.py`, `test_a_lane_whose_sensor_joins_an_hour_ahead_is_first_seen_when_it_joined`.
