# A young lane was cut short

Running the demo beside 0.5.0 found it: an error of 0.41 m/s for 0.24 after a minute, and 0.72 for 0.32 after 20 s. [Holding in a lane's ends](lane-offered-beyond-its-end.md) had caused it.
A lane's first vessels are scattered along it, and its last cell is not its end. Ends are now held in once a vessel could have sailed that kilometre. A fixed two minutes had left a lane of 3.5 m/s cut short at 200 s, in `rare` on seed 99301: 0.25 m/s for 0.09. In two other worlds of five, holding them sooner had helped.

**Test.** `tests/model/test_posterior.py`, `test_a_lane_has_no_end_until_its_vessels_have_had_time_to_pass_it`.
