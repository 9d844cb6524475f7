# A retired craft's name barred its replacement

Found by an independent model that tested the operator's tools. After `Heron`, no client reached a craft named `heron`,
or one at that host.

**Cause.** Certificates exclude the name in any case, and as a domain. `add` compared it exactly.

**Fix.** `add` and `move` refuse such a name, and say why. Accepting it would need a new `ca.pem` at every client.

**Test.** `test_no_craft_is_added_that_clients_would_take_for_a_retired_one` in `tests/admin/test_trust.py`.
