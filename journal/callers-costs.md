# What a careless caller costs a craft

One craft of three, on loopback. Each cell gives plain HTTP, then TLS.

| Recipe | 0.2.0 | Now |
|---|---|---|
| 900 MB of spaces as 0.9 MB of gzip, without a key: the next save waits, s | 2.56, 2.31 | 0.01, 0.04 |
| The same with a key | 3.29, 2.61 | 0.01, 0.03 |
| 500 connections that each asked for 10,000 points, then stay idle: MB | 173, 411 | 0, 16 |

aiohttp unpacks a body as it arrives, and drains one that the handler refused. Bodies are now unpacked
by the handler, after the key, and only up to the limit of 1 MiB.

An idle connection kept its last request and reply. Not caching the body mends only plain HTTP: under
TLS the buffers keep their largest size. So only 32 connections stay open after a call of over 48 KB, and
the reply to any other says `Connection: close`. Closing idle ones later would race with a caller's next
request, which for a batch means doubt.
