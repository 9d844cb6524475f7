# Encrypted datagrams, not TLS over TCP

**Problem.** Links must be mutually authenticated and encrypted. A craft sends about 29 small messages
a second, so the cost of each packet is a large part of the radio load.

| Option | IP bytes around a message | To set up | After ten minutes cut off |
|---|---|---|---|
| TLS 1.3 over TCP | 74, and 52 for each acknowledgement that finds no reply to ride on | Two round trips, about 2 KB | Retransmission has backed off, so the link must be dropped and made again |
| DTLS 1.2 with ChaCha20 | 57 | Two or three round trips, 1 s timers | Works |
| QUIC (aioquic) | About 55, and acknowledgements | About 3.6 KB with padding | Times out, and is made again |
| **Own datagrams** | **47** | One and a half round trips, 0.5 KB | The next datagram gets through |

These sizes follow from the protocols' headers. Only the last option and [TCP](#tcp-measured) were
built into the craft.

**Why.** The core already has to survive lost and repeated messages, so a reliable stream adds
nothing but head-of-line blocking, and a queue that cannot be coalesced. Finding two craft in reach
among 300 within a second also needs a probe that costs almost nothing: a knock is 35 bytes, and only
a craft that answers costs a handshake.

**The price** was a handshake of our own ([since replaced](handshake.md)), about 200 lines over the `cryptography` library: signed
ephemeral Diffie-Hellman, the textbook form. DTLS would have avoided that for 10 bytes a packet, about
2.3 kbit/s; Python's `ssl` module has no DTLS, and pyOpenSSL's has no version 1.3. If an audit is
required, `node/sessions.py` is the only file to replace.

**Not taken:** an 8-byte authentication tag. It would save 1.9 kbit/s, about 4%, for a much weaker
bound on forgery.

## TCP, measured

Commit `4c12405` carries the same sessions over TCP, on `411d302`. It has no Nagle delay, never queues
beyond 8 KB, and breaks a connection that is stuck for 3 s. A message costs 73 bytes, one fewer than
under TLS. The kernel counted IP bytes with acknowledgements. The fleets had 100 craft, and ran side by
side as in [push or pull](push-or-pull.md#method). Each cell lists its runs; every count was right.

| Links | Carrier | Radio, kbit/s | Freshness p99, ms | Save p99, ms | Cores |
|---|---|---|---|---|---|
| Calm, seeds 2, 4 | Datagrams | 27.6, 28.6 | 873, 878 | 30, 20 | 2.32, 2.07 |
| | TCP | 38.8, 38.9 | 883, 879 | 54, 30 | 2.21, 2.06 |
| A tenth killed, seeds 1, 2 | Datagrams | 35.1, 34.7 | 882, 904 | 39, 22 | 2.35, 1.98 |
| | TCP | 46.3, 47.4 | 898, 909 | 61, 61 | 2.14, 2.22 |
| 500 kbit/s, 80 ms, 2% loss, seeds 1, 2, 3 | Datagrams | 31.2, 30.8, 30.8 | 1,491, 1,538, 1,409 | 188, 125, 116 | 2.73, 2.46, 2.28 |
| | TCP | 49.1, 49.6, 52.0 | 1,726, 1,452, 1,476 | 289, 175, 228 | 2.67, 2.48, 2.37 |

TCP costs 11 kbit/s more on calm links, and 18 to 21 on slow ones. That is a cost for each message, so it
should be about the same at 300 craft, which was not run. Saves were slower at p99 in all seven pairs.
CPU is the same, and head-of-line blocking hardly shows in freshness: each pull goes to another
neighbour, so a stalled connection holds up one in five. The core's own retries stayed in, so under
loss a few messages went twice. Partitions were not tried.

## The ledger

SQLite does not checksum its pages, so each commit also writes a seal over all records. A test that
damages one byte at a time found a case that we had not expected: a changed header byte makes SQLite
open the file read-only. The craft then passed every check, and could never save again. Opening now
tries a write, and that error counts as damage.
