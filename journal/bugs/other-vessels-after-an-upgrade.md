# `--as-new` halves the vessels of hours that were fed before 0.7.0

An independent model that tested the operator's tools fed 60 vessels under 0.6.0, and 3 others of that hour after the upgrade. The map read 31.6.
A ledger does not state an hour twice, but its old batches have no water.

**Fix.** It asks the craft which cells of a grid over the file they had watched before batches named a source, at twelve times. The script now reads 63.1.
Taking those hours for stated everywhere would leave a file of other water with no watch at all.

**Cost.** 24 calls of 9,801 points, only in this case. The old rows are not kept, so a vessel that is in both files counts twice, as it did in 0.6.0.

**Test.** `test_other_vessels_of_an_earlier_releases_hours_state_only_new_water`.
