# Ferries that left together made the quiet time before an outage

An independent model that tested the answers found it. Only 8.4 of a file's 24 hours counted as watched, and a gate read 2.9 for 1.

**Cause.** Three vessels that appear together ended an outage, though moored vessels had reported throughout.

**Fix.** An outage also needs five minutes with no row at all.

**Test.** `test_ferries_that_leave_together_end_no_outage_while_moored_vessels_report`, in `tests/feeder/test_watching.py`.
