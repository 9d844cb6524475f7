# What clients trust, and an authority that forgets

## Browsers

**Problem.** Users were told to import `ca.pem`. Whoever held `fleet.json` could then pose as any
website to them. Yet `add` must take any host, and programs with the first `ca.pem` must reach it.

| Option | Why not |
|---|---|
| One CA, limited to a domain chosen at `init` | `add` could not take any host |
| One CA, limited to the present hosts | Every sensor would need a new file after each `add` |
| Browsers trust each craft's own certificate | 300 imports, in a way that differs by browser |
| **Two certificates for one key** | Chosen. Certificates that 0.2.0 gave to craft verify under both |

A permitted DNS name takes in its subdomains, and `boats` is a top-level domain, so `browser.pem` also
excludes each host's subdomains. Chromium 156, on a fleet made by 0.2.0, opened its named, numbered and
added hosts, and refused a retired craft, another site and a subdomain. Firefox and Safari were not run.

`ca.pem` [now has the same limits](bugs/ca-vouches-for-any-website.md).

## Retired craft

Browsers and OpenSSL ignore a revocation list unless told otherwise, but enforce name constraints. So
both certificates exclude a retired craft's subject, which is never reused, while its host may be. Prometheus
still scraped a retired craft, since Go ignores that form; so `ca.pem` also excludes the craft's name as a
DNS name, unless that is a host's too. A plain list from the craft was the first idea for clients with an old file; a stolen craft could then have
declared all the others retired. They now serve the authority's newest certificate, which proves itself.
A client that knows only the stolen craft and an old file cannot find out.

## A restored folder

It may hold no API key that still works, so the authority [signs each of the roster's two
calls](bugs/stolen-craft-gets-the-admins-key.md). It asks every craft, since one alone may have the newest roster, and merges: craft, retirements
and discards only grow. Rosters hold only hashes of keys. So a key is now derived from the signing key
and [a salt that the roster carries](bugs/new-key-is-the-leaked-key.md). A random key of 0.2.0 cannot
be: it goes on working, and a new one is made, lest `--drop-old` keep a leaked older key in its place.

## GnuTLS and Java

**Problem.** After one `retire`, wget refused every craft: GnuTLS 3.7.9 rejects any certificate under an authority that excludes a subject.
And Java 17 and 25 accepted the retired craft and any other site, since RFC 5280 lets a verifier ignore the limits of a trust anchor.

Every craft's certificate also has its name as a DNS name, so that is excluded instead. That fails where a retired name is now a host's. So each certificate also names a mailbox, which no host can share,
and which an older `ca.pem` does not constrain. A craft that was enrolled before that has a certificate without one, so its subject must still be excluded, and GnuTLS then refuses the fleet as before.

| For Java | Why not |
|---|---|
| The limits in an intermediate that each craft serves | A retired craft serves its old one |
| The same under a new root at each retirement | Craft that have not heard would be refused, and every handshake and roster would list all hosts |
| A revocation list | Java ignores it unless told, and it does nothing for other sites |
| **A trust store of the serving craft's own certificates** | Chosen. No authority is trusted, so nothing else can be vouched for, and craft need no change |

The store keeps a craft whose bundle has left the folder. One whose bundle left before the store was first written is missing, until [a command reaches it](bugs/restored-folder-breaks-java-store.md).
Java that is given `ca.pem` still trusts too much: nothing in that file can prevent it.
