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

It may hold no API key that still works, so the authority's signature is a key for the roster's two
calls. It asks every craft, since one alone may have the newest roster, and merges: craft, retirements
and discards only grow. Rosters hold only hashes of keys. So a key is now derived from the signing key
and the version that made it, and is found again by trying each version. A random key of 0.2.0 cannot
be: it goes on working, and a new one is made, lest `--drop-old` keep a leaked older key in its place.
