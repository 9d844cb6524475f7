# With `--tls FILE` no command reached the fleet

Found by an independent model that tested the operator's tools. A stolen craft could not be retired, nor a key dropped.

**Cause.** Commands trusted only `ca.pem`, and overwrote it first.

**Fix.** Authorities that are appended to it stay, so every `--fleet` command trusts them. A certificate that it does
not vouch for is tried against the machine's own store.

**Test.** `test_commands_reach_a_craft_that_serves_its_own_certificate` in `tests/admin/test_trust.py`.
