# An old ledger took other vessels' rows for its own

An independent model that tested the feed's fixes found it. All 800 new rows of a table were "saved earlier".

**Cause.** Once one row was shared, any unknown rows of the same seconds were taken for the run's lost ones.

**Fix.** A row is passed over only on an exact match. See [the same bytes](../same-bytes.md).

**Test.** `test_other_vessels_of_0_5_0s_hours_are_new_unless_the_file_has_its_name`.
