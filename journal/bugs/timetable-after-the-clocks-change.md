# A timetable was an hour off after the clocks changed

An independent model that tested the inputs found it. After three weeks of winter time and one of summer, a rush of 30 an hour read 10, and the empty hour after it 24. A body's hours are those of UTC.

**Fix.** A stream sets its week aside on each Sunday on which clocks change somewhere. If two days since fit those hours four times better when moved by one, the earlier traffic is moved, but for the pieces that have kept their hours. An independent model found that the first draft moved those too. For four weeks, later days can move it back.
A time zone in the roster was the other option. It would be wrong by default, and would also move the traffic that follows the sun.

**Left.** A part-time watch cannot tell its own hours from the traffic's, and its stays keep their dates, so it moves nothing. There, for the first two days, and for a date in the other season, only the margin holds the truth.

**Test.** `tests/model/test_usual.py`, `test_a_timetable_moves_with_the_clocks_only_if_its_vessels_do` and the one after it.
