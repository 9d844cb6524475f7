# Following the advice to name a track column doubled the file

An independent model that tested the clients found it. 6,000 for 3,000.

**Cause.** A fingerprint holds the vessel.

**Fix.** Rows are also known by the text that leads up to them. See [The same bytes](../same-bytes.md).

**Test.** `test_other_options_do_not_make_other_rows` in `tests/sensors/test_same_rows.py`.
