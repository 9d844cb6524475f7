# A restored folder's `java.p12` refused a craft that served

Found by an independent model that tested the operator's commands. Java failed with "PKIX path building failed" at a craft that was added after the backup.

**Cause.** The folder made that craft a new certificate with a random key, and pinned that one.

**Fix.** A craft's TLS key follows from the authority's, its name and its host, so every copy of the folder makes the same certificate, even while the craft is off.
That cannot serve a craft of an earlier release, or one that has moved. So each craft also shows its certificate to every command, and the store takes it if the authority signed it for that name.

**Cost.** About 500 bytes more in each of the administrator's calls, and in `fleet.json` for each craft.

**Test.** The last two in `tests/admin/test_trust.py`.
