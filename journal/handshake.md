# TLS 1.3 for the handshake, and sender keys for broadcast

**Problem.** Reading [the first handshake](links.md) showed four faults. A replayed hello never
expired. The signatures did not name the peer. Any 19 bytes spent the budget of 200 handshakes a
second. An old key was never refused. Short-range radios add a constraint: when a fleet starts, each
handshake is heard by about 25 craft, and each craft hears about 200.

## The library

Bytes of the three flights, with Ed25519 certificates of 174 B and no tickets. CPU is for both ends.

| Option | Bytes | CPU, ms | |
|---|---|---|---|
| The first handshake | 424 | | |
| pyOpenSSL on OpenSSL 4.1, default groups | 3,520 | 1.5 | Two ML-KEM shares |
| **The same with P-256 alone** | **1,203** | **0.9** | Public calls only |
| The same with X25519, and Ed25519 as the one signature scheme | 1,081 | 0.8 | Needs pyOpenSSL's private bindings |
| The standard library's `ssl` | Hello 232, against 216 | | See below |

We expected to use `ssl`. It has no exporter and no verify callback, so a server accepts only a chain
to an X.509 authority, and every bundle of every fleet would have had to be made and copied again.
With pyOpenSSL a craft wraps the credential that it already has in a certificate at start-up, and the
peer checks the authority's signature itself. Upgrading needs no step. pyOpenSSL's DTLS is 1.2 only,
with 29 B or more on each record. EDHOC (RFC 9528) and Noise would be near the first handshake's size,
but we did not trust their Python packages to be kept up for years, and did not measure them.

The 122 B of the private bindings would save 7% of a handshake on the air, and could stop a fleet at
any upgrade of a dependency. Giving up ML-KEM means that recorded links are not safe from a quantum
computer; neither were the first ones.

## What mends each fault

| Fault | Now |
|---|---|
| A replayed hello | It must echo a cookie that is bound to the address, the time and the present session |
| The peer is not named | TLS signs the transcript, with both certificates |
| The budget | Junk draws a stateless knock of 16 B. TLS starts only after a tagged, fresh round trip, and one host gets a fifth of the budget |
| Old keys | Refused 10 s after their successor, and after an hour in any case |

The cookie costs one more round trip at first contact. In `benchmarks/radio_model.py` (100 craft,
500 kbit/s, 80 ms, 2% loss) the steady state is as before: median 26.3 against 26.0 kbit/s, freshness
p99 1.38 against 1.39 s.

## Retries

The first design had the client repeat its hello on a timer. A peer that restarted in mid-handshake
then cost the whole deadline. Now a knock is the only retry, and its answer says which handshake and
session the peer holds. Messages lost after a restart and a spell of 40% loss, in 4,000 trials:

| The answer says | Trials that lost 40 or more |
|---|---|
| Whether a handshake is under way | 535 |
| Which one | 164 |
| Which one, and a client that has finished repeats its flight on hearing so | 0; none lost more than one |

## Broadcast

A frame costs 11 B: its kind, 16 bits of counter, and AES-CCM's 8-byte tag. The source address names
the sender. The group's tag keeps out strangers only, who must guess online, so 8 B is enough; GCM is
weak when cut that short. What safety rests on carries a 6-byte tag for each receiver. Its key travels
with the sender key, so sealing needs no session, and a craft with two addresses needs no special case.
The handover names the counter, so a frame from before a receiver's restart cannot be replayed to it.

Handshakes and keys on one channel, for 26 craft all in range that start at once at 15% loss
(`test_sessions.py`), in kbit/s over successive 10 s:

| Handshakes that a craft begins | 0 s | 10 s | 20 s | 30 s |
|---|---|---|---|---|
| 0.5 a second after a burst of 3, with the first design of retries | 293 | 190 | 48 | 0 |
| **0.4 a second after a burst of 2** | **209** | **170** | **130** | **14** |

That is 2.0 KB a pair, with losses and IP headers. It leaves over half of a 500 kbit/s channel to gossip.
