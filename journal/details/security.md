# Keys and frames, rule by rule

[The manual](../../docs/security.md) says what a harbour must know. This is the construction.

## Who is trusted

- **Members are trusted.** Summaries and cards are not signed, so a stolen craft can gossip false statistics for any stream.
  A save that it gossips back to its origin counts as saved. On a radio it can speak under any craft's name, but not acknowledge a save for one. Retire it at once, with `--stolen`.
- A retirement holds at each craft from the moment that it has the roster. That craft then tells the retired one nothing but
  the roster, and the receipts and addresses for its [hand-over](../../docs/operations.md#retiring). A craft keeps stolen craft and dropped keys
  [apart from its data](../bugs/restore-forgets-a-retirement.md). One whose whole machine is from before has forgotten them, until it meets one that knows.
- Clients refuse a retired craft, by `ca.pem`. They also fetch the newest, signed `/ca.pem` from the
  other craft that they know. One with an old file and only the stolen craft's address cannot tell.
  A craft with `--tls` is known by [its bundle's certificate and its host](../bugs/clients-trust-stolen-craft-with-tls.md).
- A roster holds only hashes of the fleet's API keys. [A craft's own sensor key](../a-key-for-each-craft.md) is the authority's signature on the craft's id and the hash of one of those.
- The administrator has no standing key. For each call it asks the craft for a challenge, and signs that with the call's body. The craft
  takes the proof once, within a minute, in the same boot. A challenge names its craft, so one that a thief passes on from a listed address is not signed.

## Direct links

Each pair of craft agrees on keys by TLS 1.3 (P-256, Ed25519), and each end checks the authority's signature on the other's key.
TLS starts only after a cookie's round trip, so strangers and replays cost no state. Datagrams are sealed by AES-256-GCM-SIV, which
adds 19 bytes. Keys are renewed hourly, or after 30,000 datagrams. Replayed, malformed and oversized datagrams are dropped.

## Radios

All craft seal their frames under one *fleet key*. Every packet is a broadcast.

| Field | Bytes | Meaning |
|---|---|---|
| Craft | 2 | The sender. The first 16 bytes are masked by all the rest, so a damaged or foreign packet has a random name, and is ignored |
| Counter | 8 | Each boot starts it at random, and no disk holds it. With the craft, it is the nonce |
| Era | 1 | The number of retired craft. A frame of an earlier era draws no hello |
| Text and tag | The frame's, and 16 | AES-256-GCM-SIV, under keys from HKDF-SHA-256. Every eighth frame has 3 bytes more, which report a lossy link |

A nonce that repeats shows only whether two packets are the same.

That is a *long* packet. Seven frames in eight are *short*: they have the craft, the counter's last three bytes, and no era. A reader completes the nonce from a boot that it has met.
A craft sends only long frames for three frames after it has heard anything else than a met boot under its own key, for 64 after a retirement, and while a retired craft hands over.

Short frames weaken nothing. The key, the nonce and the tag of 16 bytes are those of a long frame, so the cipher's argument is the same, and a wrong guess of the nonce opens nothing.
A reader tries at most three boots of a craft, which gives a forger three more chances in 2^128. The window against replays takes the whole counter, and a boot is met only through long frames.
A recording or noise can make craft send long frames, which costs six bytes each.

A boot's frames count once it has echoed one of the reader's last 1,024 frames, or one that has just counted there, and until it has been silent for ten minutes. Certificates go with a pair's first save.
An acknowledgement of a save is six bytes of a keyed hash, under a secret of the two certificates. See [Meeting on a radio](../meeting-on-a-radio.md).

### The fleet key

A key belongs to one set of retired craft, and is used only while the roster retires exactly those. With none retired, it follows
from a secret in every bundle. A retirement replaces it:

1. A craft that gets the roster drops its key. It draws a new one within two seconds, or waits eight more if a neighbour seems to have one, and longer while that is heard giving it to others.
2. A craft that cannot open a frame sends its sender a *hello*: its certificate, an X25519 key of this boot, and a hash of the retired set, all signed.
   After twelve in quick succession, it also asks all in range, so that false frames cannot lead it astray.
3. If the sets differ, the craft with more retirements broadcasts its roster, for all in range. Rival rosters are joined.
4. The answer is a signed hello too. It holds the fleet key, sealed under the pair's X25519 secret. It is neither given to a retired craft nor taken from one.
5. Of rival keys, the greatest is used. It is kept in the craft's data folder, so that a boot needs no hello.

So each craft pays about 600 bytes for each key that it takes, however many retirements it has missed. A retired craft hands over
under the pair's secret, in at most a twelfth of the channel.

### What a radio's listener can do

| Who | Can | Cannot |
|---|---|---|
| An outsider | See the sizes of packets. Jam, and so delay any news | Read or forge |
| One who replays | Deliver late the frames that a craft has missed, from a boot that it has met. Draw greetings of 6 bytes. With a recording under a rival key that lost, provoke a hello every 5 s from each craft that lacks it; added craft also answer older keys | Have a batch counted twice, or a craft believe that it has caught up |
| A retired craft | Read the roster, and talk to craft that have not heard of its retirement. **Open recordings from before its retirement** | Read, write or get a key at any craft that has heard |

Radios thus have no forward secrecy between retirements, and any bundle opens what was recorded before the first. A recording adds
to a stolen craft's own disk only the times at which the statistics grew. Treat a copy of a data folder as a secret, like a bundle.
