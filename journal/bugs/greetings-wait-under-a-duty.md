# Under a duty of 1%, greetings, keys and hand-overs waited

Independent models that tested the radios found the first save after a reboot 5 to 13 s slower than before the meetings, and hand-overs slow unless receipts came at once.
The figures here are from real cores and ciphers on a modelled channel (`tests/node/radio_line.py`), where the meetings cost less than they did those testers.

## Boots and keys

Each greeting awaited a beat, which is 3 s long on 64 kbit/s. These are mean seconds to the first save, of 8 to 12 seeds.

| Rule | Four in range: own boot | Power cut | A line of three: own boot | Relay's boot | Power cut |
|---|---|---|---|---|---|
| No meetings | 4.2 | 3.9 | 16.0 | 14.6 | 23.1 |
| Before | 5.6 | 5.4 | 17.0 | 14.2 | 22.6 |
| [Greet at once, in an empty frame](../patches/greetings-in-empty-frames.patch) | 5.8 | 5.1 | 14.8 | 13.6 | 16.9 |
| Bring one beat forward | 6.0 | 4.0 | 17.2 | 16.2 | 18.6 |
| **Three times as many beats, for the time of four** | 2.5 | 2.0 | 11.5 | 10.4 | 12.0 |

The empty frame was our plan, but the core learns nothing from one, and it took a lost disk's last airtime. One early beat came too soon for the hail, and so put that off.
Only savings pay for the haste, and strangers can begin it only so often, since any may be a recording.

A new key hurries the beats too. A young line of six saves and agrees 12 s after a retirement, for 15, and an older one 10 s, for 14. Release 0.7.0's 3 s are not regained.
A craft with a lost disk has no savings, and is silent for the 21 s that a full frame takes to earn.

## Hand-overs

Their pace was divided by the duty's slowness, though the account already bounds them. And a late receipt was taken for a queue in the radio. A letter that follows a receipt only replaces one that has left, so it now goes at once, ahead of any repeats.

| 55 kB on 300 kbit/s, s, one seed | No duty | Before | After |
|---|---|---|---|
| 1% | 11 | 25 | 11 |
| Round trips of 1 s, 2.8% | 32 | 75 | 44 |
| The same at 1% | 32 | 89 | 58 |
| A radio that holds packets to 2.8%, and loses a tenth | | 83 | 69 |

**Tests.** `tests/node/test_tight_duty.py`.
