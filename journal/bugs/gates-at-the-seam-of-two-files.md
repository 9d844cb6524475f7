# Gates at the seam of two AIS files read 3 and 47 for 30

An independent model that tested `feed` found it. Release 0.7.0 was right.

**Cause.** A ledger states each water once. So the second file's rows in the first one's rim went to a craft that never stated it, or only for a second. A sample moves a cell's vessels to where its own stream watched.

**Fix.** Where only other streams have watched, a slice of a cell keeps its usual share. The script's gates then read 28 to 31.

Two radar logs had [another cause](gates-where-two-radar-logs-adjoin.md).

**Test.** `test_rows_stay_in_water_that_another_craft_has_stated_for_them`, in `tests/questions/test_uneven_water.py`.
