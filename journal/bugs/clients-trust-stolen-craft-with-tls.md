# Clients trusted a stolen craft that ran with `--tls`, and refused its replacement

Found by an independent model that tested keys and certificates. With the new `ca.pem`, an `Operator` read 200 rows at the stolen craft, for the fleet's 1,000, and `status` sent it the new key.
A replacement whose own certificate bore the retired craft's name was refused instead.

**Cause.** A client compared any certificate's subject with the retired names, whoever had signed it. Another authority's certificate names a host, and no craft.

**Fix.** Only the fleet's own certificates name a craft. A craft sends its bundle's with `/ca.pem`, in a header. Once any craft is retired, a client asks for that before it sends a key to a server of another authority.
A thief could leave the header out, so `ca.pem` also lists the hosts that retired craft had. A server whose address or certificate names one must show the fleet's certificate for a craft that serves there.
Both lists only grow, so a client never needs to know which `ca.pem` is the newer.

| Not chosen | Why |
|---|---|
| List the fingerprint that the craft was seen to serve | A stolen craft is seldom in reach of `retire`, and its certificate may have been renewed since the last command |
| Have the craft sign its TLS certificate | A proxy that ends TLS in front of a craft would be refused |
| Require the header everywhere | Craft of 0.7.0 would be refused during an upgrade |

**Left.** A bundle's certificate is public. So a thief who changes the program, and still answers for a host that a replacement has been given, can show the replacement's.
Browsers and other programs know nothing of all this. Only revoking the certificate mends either, and `retire` says so.

**Cost.** One more request for each such server and client, after each retirement. The roster holds each retired craft's host twice.

**Test.** `test_under_another_authority_only_the_heir_is_trusted_at_a_retired_crafts_host`, in `tests/admin/test_trust.py`.
