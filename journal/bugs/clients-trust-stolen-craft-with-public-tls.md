# A client without `ca.pem` trusts a stolen craft (open)

Found by an independent model that tested the fixes to the administrator's commands. With `--tls` certificates that the system trusts, `status` without `--ca` read 200 rows from the stolen craft, while the fleet had 1,000.

**Cause.** Such a client has no key of the fleet by which to check news of a retirement. If it believed unsigned news, a thief could turn it away from every other craft.

**Lead, not tried.** An API key could carry a hash of the fleet's key. Meanwhile `retire` and the manual say that the client needs `ca.pem`, which is no fix.

**Test.** The expected failure `test_a_client_without_ca_pem_refuses_a_retired_craft`.
