# A forecast's paths depended on which other times were asked

An independent model that tested the answers found it. In New York the likeliest path for 1,200 s ended over 1 km elsewhere for 70 of 200 vessels.

**Cause.** Paths were grouped and weighed over the times asked.

**Fix.** They always are over 120, 300, 600 and 1,200 s.

**Cost.** Every forecast sails for 1,200 s, which is twice the steps of a default one.

**Test.** `tests/questions/test_forecasts.py`, `test_a_path_and_its_chance_depend_on_no_other_time`.
