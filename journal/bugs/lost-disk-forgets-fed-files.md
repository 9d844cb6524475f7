# A lost disk forgot the files that were fed

An independent model that tested the clients found it. 12,000 for 6,000.

**Cause.** Only the craft that a sender reached had its mark.

**Fix.** Every craft keeps it, for about two seconds a file. See [The same bytes](../same-bytes.md).

**Test.** `test_the_fleet_remembers_a_file_at_other_craft_and_past_a_lost_disk` in `tests/sensors/test_same_rows.py`.
