# A replacement with `--tls` passed for retired

Found by an independent model that tested keys and certificates. [The same cause and fix.](clients-trust-stolen-craft-with-tls.md)
