# A shared id invented passages

An independent model in the role of an analyst found it. Two moored boats, 400 m apart, shared an MMSI, and a gate between them read 1,068 passages in a day. A radar's reused numbers gave 40. The map had none.

**Cause.** The tally kept its own table of ids, and joined any two reports under 50 m/s.

**Fix.** That table is gone. The learner says which row came before on each track. It allows jumps of 400 m, which the map never draws, so the tally also asks that the two velocities explain the way.

**Cost.** New York's gates read 0.5% lower, since some true steps are drawn by their velocity.

**Test.** `history/test_what_was_seen.py`, `test_two_vessels_of_one_id_do_not_sail_from_one_to_the_other`.
