# A steady ferry's present followed a lane 28 km away, outside its margin

An independent model that tested the answers found it. For 2 an hour, it read 4.7 [2.3, 7.2] and then 0.5 [0.2, 0.7].

**Cause.** The harbour's correction scales every lane, and a quiet one has too few vessels to undo it. That correction is most of the present's gain in New York, so it stays.

**Fix.** The margin also holds the figure without it: 4.7 [1.4, 7.2] and 0.5 [0.2, 2.3]. A trial that widened every quiet gate's margin was not taken. The figure itself is as before.

**Test.** `tests/questions/test_gates.py`, `test_a_steady_ferrys_margin_holds_whatever_a_far_lane_does`.
