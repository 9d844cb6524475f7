# An excerpt of a fed file counted twice

An independent model that tested the feed's fixes found it. In 2 of 12 files of one vessel's rows, from another account.

**Cause.** A mark had only samples of its rows. More samples, of each vessel, still missed short excerpts.

**Fix.** [A mark must rule a row out](../same-bytes.md#which-rows-a-mark-may-have-had), by its hours, water or vessels.

**Tests.** `test_one_vessels_rows_of_another_ledgers_file_are_refused`, `test_any_excerpt_is_refused_also_among_other_rows`.
