# A thief's bundle opened every later backup, and the stations' fetches

Listed by an independent model that read the manual and the code of release 0.9.0. Retiring a stolen craft changed neither.

**Cause.** Both were encrypted under `token_secret`, which is made once and is in every bundle.

**Fix.** Each now has a secret that only two parties can work out, by X25519 on the signing keys that they already have. A backup's is between its member and the authority. A reply's is between the craft and the station that asked, from format 9.

| Option | Verdict |
|---|---|
| A new fleet secret at each retirement | Not built. Direct links have no way to hand one out, a craft that was off would use the old one, and a new card would need all the earlier ones |
| A backup key for each craft, as a new field of its bundle | Not built. A craft that is upgraded keeps its bundle, so the fleets in service would gain nothing |
| A hash of the craft's private key | Nearly enough. But a restored folder of 0.9.0 may have lost that key, and the backup would then be lost with the card |
| **The craft's key with the authority's** | Chosen. It needs nothing new in a bundle, and the folder can always open the file |

A craft's key used to be drawn anew by each `move`, and by a restored folder. It now follows from the authority's secret, and a bundle that has a drawn one keeps it. So a bundle that is packed later opens the backup.

**Cost.** A backup has 102 bytes more, and a reply 29. A reply takes 0.4 ms more at each end together. A file of 0.9.0 still restores, and any bundle still opens that. A request is still open to any bundle, since the station does not have the craft's certificate before the reply.

**Test.** `tests/admin/test_thieves.py`.
