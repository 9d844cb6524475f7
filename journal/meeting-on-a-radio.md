# Meeting on a radio

## The problem

[One fleet key](keys-without-handshakes.md) ended the handshakes that jammed a channel, and gave up two things that 0.6.0 had. A member could acknowledge a save under a keeper's name (K77),
and a craft that had booted took a whole recording (K81). The first fixes for duties then made a change of key slower. All three concern what craft say before they trust a frame, so they were designed together.

## Acknowledgements

The airtime is arithmetic, for 25 craft in range with 1.4 frames a second each.

| Option | Airtime | Verdict |
|---|---|---|
| Sign every frame | 64 bytes a frame, 18 kbit/s. An empty frame takes half as long again, and so does every beat under a duty | It ends false names, but a member can forge any summary under its own |
| A tag on the frame for each reader, as in 0.6.0 | About 18 bytes a frame, 5 kbit/s | The core must tell the link who reads each frame |
| **Key the checksum that an acknowledgement already is** | None | Chosen: `spread/acks.py` |

The pair's secret is X25519 between the two bundles' Ed25519 keys, so all that must cross is a certificate of 98 bytes, once for all in range. A signed key for each boot would take 250 bytes,
and keys dealt out by the authority would need new bundles. Marks need no forward secrecy. The fleet key still travels under keys that end with their boots.

## Recordings

Without clocks, only an answer shows that a sender runs. So a boot counts once it has echoed the counter of a recent frame (`links/meetings.py`). Echoes and the certificate ride in frames that go anyway,
so a crowd sends no more packets, and the first frame or two of a stranger are dropped.

At first each pair echoed each other, and exchanged certificates at once. On paper that cost half a beat. Real cores on the colliding channel, with 10% more loss, showed far more.
Now an echo of *any* frame that has counted is proof, so one echo serves all in range, and certificates go only with a pair's first save and its acknowledgement.
These are the seconds until all craft of a new fleet are ready, for three seeds, and the bytes that each has sent when all have all cards. Nobody saves in these runs.

| | 36 in one range, 64 kbit/s | 36 on a grid, 64 kbit/s | 100 on a grid, 300 kbit/s |
|---|---|---|---|
| No meetings | 26 to 29 s, 2.7 kB | 31 to 42 s, 2.6 kB | 11 to 12 s, 3.4 kB |
| Each pair | 33 to 40 s, 4.2 kB | 40 to 49 s, 4.4 kB | 15 to 18 s, 6.0 kB |
| **Any echo, and certificates on demand** | 28 to 36 s, 3.0 kB | 31 to 42 s, 3.0 kB | 12 to 13 s, 3.9 kB |

The other design passed a stranger's steps on, and withheld only its presence, since steps stay true. It would have kept links that have only ever worked one way. But it needed a second path through the core,
and such a link can repair nothing, and already counted as down. A link that stops working in one direction goes on as before.

## Changing the key

The table has the seconds until a line of eight radios of 64 kbit/s has one key, with collisions and 10% more loss. Each cell is the median and the worst of 40 seeds. A beat of 2.7 s is that of a duty of 1%; the duty's account is not modelled here.

| | Usual beat | Beat of 2.7 s |
|---|---|---|
| Before, as recorded then | 17, 29 | Not run |
| The first questions do not await a turn, and a craft that takes a key shows it | 18, **132** | 21, 54 |
| And those who overhear a question hold their frames for the reply | 11, 16 | 24, 50 |
| **And the giver shows the key too, with five early questions for three** | 9, 15 | 19, 31 |

The first step was the first guess, and made the worst case worse. A trace showed about four pages in five lost. The asker's other neighbour waits while the question is on the air, and then sends straight into the reply, which it cannot hear.
The question now serves as Wi-Fi's "clear to send".

Real craft, in the tester's scripts, one run each on a busy machine:

| | 0.7.0 | Before | Now | Rule |
|---|---|---|---|---|
| Three craft overhear a retirement, at 1% | 15 s | 114 s | 17 s | A craft waits 8 s for a key, and longer only while it hears that given to others. It then draws a lesser one, so the fleet does not change twice |
| A young line of six, at 1% | 3 s | 43 to 61 s | 15 s | Four frames' worth of keys and rosters may run ahead of the even pace, though never of the account |
| A hand-over of 55 kB, at 2.8% | 14 to 18 s | 51 to 55 s | 9 s | A receipt echoes its letter, which proves the radio's lead as a frame's echo does |

Five craft at `--duty 0.1` agreed 8, 9, 11, 16 and 17 s after a retirement, where they had taken 21 to 57 s, and once over 70.
Release 0.7.0 took 3 s on the young line because it sent empty frames far beyond the duty's pace. Once its account was spent, it did not finish at all.

Running ahead is dangerous behind a radio that holds packets back: each question would put another roster into its queue. So a question names the frame that drew it, and what was sent after that frame does not go again.

## Under a tight duty

An independent model rebooted real craft on 64 kbit/s at 1%, once each. The first save after that took 5 to 13 s longer than before the meetings: 12 s for 6 after a relay's reboot, and 38 s for 25 after a lost disk.
Greetings await a beat, which is long there. [That is mended](bugs/greetings-wait-under-a-duty.md).

## Not run

No fleet of 300 has run with these rules. The simulation has the marks, but not the greetings, so it does not show what they add to a power cut.
