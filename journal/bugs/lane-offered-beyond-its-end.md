# A lane was offered 1.5 km past its end

An independent model that tested the answers found it. A young cell reaches up to five cell sizes in every direction. An earlier fix dropped faint shares everywhere, and was undone since it doubled the error among uneven flows. Now only cells near a lane's ends are held in, to 1 km past the last.

**Test.** `test_a_lane_is_not_offered_far_beyond_its_end` is back in `tests/model/test_posterior.py`.
