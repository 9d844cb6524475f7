# Retiring a sponsor took an admission back

Found by an independent model that tested the operator's tools. After `add`, `retire` and a restart, healthy craft saved
nothing.

**Cause.** Only serving craft counted as sponsors.

**Fix.** Retired ones count too: a roll call passes over one only by a later roster, which lists the newcomer. No cost.

**Test.** `test_retiring_a_sponsor_takes_no_admission_back` in `tests/replication/test_admission.py`.
