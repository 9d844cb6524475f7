# `ca.pem` could vouch for any website

Found by a review. Whoever held `fleet.json` could pose as any website to a browser or a system that had imported it.

**Cause.** It had no limit on hosts, so that a client with the first copy would reach a host that was added later.

A stock TLS client cannot have both. `add` takes any host, so if that client accepts every host that may be added, it accepts every host.

| Option | Verdict |
|---|---|
| Limit it to a domain of the fleet's own, which clients ask for in place of the host | `curl` and Prometheus would reach no craft by its host, and every craft would need a new certificate |
| Make it a file that programs take and browsers refuse | A system's store serves both |
| **Limit it to the present hosts; Wakemap's clients take only its key** | Chosen |

**Fix.** The client makes a copy in memory without the limit on hosts, which still excludes retired craft. The certificate in the roster, which
`/ca.pem` serves, vouches for no host: with 300 hosts it would have been 20 kB in every roster. The key is the same, so older files and
craft's certificates go on working. Files that were handed out before cannot be called back.

**Test.** `test_ca_pem_vouches_for_no_other_website` in `tests/admin/test_trust.py`.

**Cost.** After `add` or `move`, other programs, and clients of earlier releases, need the new `ca.pem` to reach that craft, as browsers did.
