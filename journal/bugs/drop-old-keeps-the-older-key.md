# `--drop-old` revoked the newest key

Found by an independent model that tested keys and certificates. [The same cause and fix.](new-key-is-the-leaked-key.md)
