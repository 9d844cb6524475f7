# A client without `ca.pem` trusted a stolen craft

Found by an independent model that tested the fixes to the administrator's commands. With `--tls` certificates that the system trusts, `status` without `--ca` read 200 rows from the stolen craft, while the fleet had 1,000.

**Cause.** Such a client has no key of the fleet by which to check news of a retirement. If it believed unsigned news, a thief could turn it away from every other craft.

**Fix.** It takes the authority from the craft that it knows (`client/_retirements.py`). An authority's word counts against craft that it has certified, and against those whose own authority has no more craft.
So a thief who makes one up is outvoted by two honest craft. Against only one, both are refused. A hash of the authority in each API key would be stronger, but keys that are already handed out have none.

**Cost.** Such a client now asks three craft for `/ca.pem` every 20 s, as one with the file does, and its first call waits up to a second for that.

**Test.** `test_a_client_without_ca_pem_refuses_a_retired_craft`.
