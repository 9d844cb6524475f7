# A repeated `retire` carried nothing to a restored fleet

An independent model that tested the operator's tools found it. A craft saved 400 rows and was retired, and the others were restored. The repeated `retire` exited 0, and none of the 400 counted.
That happened if 0.7.0 had retired the craft, or if the fleet's folder had been restored too.

**Cause.** The command acted only for craft in a list that the folder alone kept. A folder that caught up did not rebuild it, and 0.7.0 had none.

**Fix.** The list is gone. A repeat carries from any craft that is shut out and not known to be stolen, and says so if it is. Release 0.7.0 kept no reason, so there the operator's `--stolen`, or its absence, decides.

**Test.** `test_a_retired_craft_hands_over_again_to_a_restored_fleet`, in `tests/admin/test_restoring.py`.
