# No client reached a host that ends in a dot

Found by an independent model that tested the operator's tools. `Hostname mismatch`.

**Cause.** The certificate kept the dot, and clients drop it.

**Fix.** The certificate drops it too. `move` makes such a craft a new one.

**Test.** `test_a_host_may_end_in_a_dot` in `tests/admin/test_trust.py`.
