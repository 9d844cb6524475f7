# Review of the fleet key

A language model that did not write the code made this review, by reading it and by unit tests of its classes. It is no outside audit,
and no proof. It held [the manual's claims](details/security.md#radios) against `node/links/`, as [first built](keys-without-handshakes.md).
The aim was that outsiders, replays and retired craft gain nothing.

No way was found to learn a key or to forge a frame. The three faults were of liveness, and two of them also kept a craft open to a retired one.

## Faults

| Fault | Cause | Shown by |
|---|---|---|
| A craft that was off during a retirement, and then meets only craft added since, never joins them | Each side left the asking to the other. It took their ids for another fleet's. They opened its frames under a dropped key, and so knew that it had no key to give | No hello in 60 s, with no loss and no attacker |
| A stolen craft silences a member beyond its own retirement | It sends one frame under the member's boot name, with the greatest counter. The windows against replay outlived the key. The member's frames still opened, so nobody asked anything | No craft took the member's frames 60 s after all had a new key |
| An outsider keeps a craft from hearing of a retirement | Only the craft that was behind asked, at most every 5 s, and it asked the first unread sender. A truncated recording of an ended boot took each question | 18 bytes every 5 s. After ten minutes beside three craft that knew, it still took the stolen craft's frames |

The first mends were reviewed too, and two cases had survived them.

| Fault | Cause |
|---|---|
| An added craft is never understood by one that knows of the retirement, but not of the addition | It had run alone, and drawn the greater key. It asked for the other's key and kept its own. The other took it for a stranger, and never asked |
| The stolen craft itself keeps a craft from hearing | A craft now asked everybody after twelve questions in vain. The stolen craft drew each question and answered it, so none was in vain |

All five are mended, each with a test in `tests/node/test_group.py`, and the manual's claims below are corrected.

## Claims that said too much

| The manual said | Found |
|---|---|
| An outsider provokes hellos for 0.3% of a craft's time | Questions and answers each have a limit, and they add up. One damaged packet a second cost the busiest of 25 craft 0.47%, and their channel 13 kbit/s |
| A replayed frame passes only where no later one was heard | A frame that was lost passes up to 127 frames late. A craft that has booted takes a whole recording of an ended boot, once: 1,000 frames of 1,000 |
| A retired craft cannot read or write at a craft that has heard | A disk that is restored from before the retirement forgets it, and its craft is back on the old key until it is told again |
| A nonce repeats with a chance under 1 in 3,000 | The chance is craft × boots² × frames of a boot / 2⁶⁴, so it needs a rate of frames. With 1.4 a second it is 1 in 3,700 if a third are off, and 1 in 2,500 if none is. A machine that is resumed twice from a snapshot of its memory repeats nonces at once |

## What held

- **Nonces.** Frames and asides count from one start, but under different keys. A pair has a key for each direction. A letter's two layers
  share a nonce and not a key. No counter is on disk, so images and second copies draw their own.
- **The tag of 8 bytes.** A packet is accepted under at most seven keys, so a guess passes with a chance of 2⁻⁶¹. A channel of 300 kbit/s
  carries under 1,000 guesses a second.
- **The bundle's secret.** It has 32 random bytes, and is only in bundles and the administrator's folder. Clients see tokens, whose check is 8 bytes of
  HMAC-SHA-256 keyed by it. Radio keys take it as HKDF's input, each with its own label, so a token tells nothing of them. But it used to guard only
  checksums, and now opens recordings: a bundle on a scrapped disk reads the radio until some craft is retired.
- **Hellos.** A signature covers the nonce and the boot that is addressed, and the certificate must be the sender's. An answer is sealed for an
  X25519 key that ends with the boot. The roster is read anew for each packet, so no key goes to a retired craft or comes from one.
- **Rivals.** A key is derived with its set of retired craft, and a stored one is used only for that set. A member can plant the greatest key, but that ends with its retirement.

## Not checked

What the replication core does with a long replay was not tested. A stolen craft can still hand false statistics to any craft that has not heard of its
retirement, which then spreads them. With a third of the fleet off, there are such craft for hours.
