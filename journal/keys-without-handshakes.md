# Keys without handshakes

[The page of details](details/security.md#radios) describes what there is today. [Meeting on a radio](meeting-on-a-radio.md) later took back two of the things that are given up here.

## The problem

On a radio, each pair of craft ran TLS, about 1.7 kB by unicast, before either could read the other's broadcasts. On
[a channel that collides](a-channel-that-collides.md), retries and ARP doubled that, and twelve craft jammed themselves as they started.
Craft that move meet strangers all day. So a craft must be understood from its first frame.

## Who makes the key

| Option | For | Against |
|---|---|---|
| Pairwise keys, derived from public keys in the roster | No shared secret | A broadcast is read by all in range, so it still needs a sender's key at each stranger, and handing that over is a handshake |
| One fleet key, wrapped for each craft in the roster | No exchange at all | 14 kB more roster for 300 craft. The authority must know each craft's key, and a restored folder does not know those of added craft. The join of two rival rosters has no key, and nor has a stored fleet that has already retired a craft |
| **One fleet key that the craft replace themselves** | No change to the authority, and no migration | After a retirement each craft must ask for the key, and several craft may draw rivals |

The rule that makes the third safe is that a key belongs to exactly one set of retired craft. It is given to none of them, and taken
from none. Rival rosters, restored folders, old disks and craft that slept through several retirements then need no rule of their own:
each is a craft whose set differs from its neighbour's, and rosters already join.

**Wrong idea: let the key list the retired ids, and send no roster.** It would save 1.5 kB a neighbourhood. But rival keys then
need the union of their lists, and a stolen craft could put an honest craft on a list that outlives its own retirement. Only the
authority's signature may exclude a craft.

## How it is passed on

TLS could have carried it, over broadcasts. That takes five flights, 1.7 kB and state at both ends. A signed question and a signed answer
take about 260 and 300 bytes, and a lost one is just asked again. HPKE would seal the key as well, but would add a signature and 48 bytes to each
letter of a hand-over. So each boot has one X25519 key, and a pair's secret seals both the fleet key and the letters.

The roster goes under the key that every bundle gives, since a retired craft may read it anyway. One sending thus serves all in range.
Each page is signed, or a retired craft could spoil the others' assembly of the news of its own retirement.

These are single runs of 300 craft at 5 km with 20% loss, without collisions, and with the roster spread by hellos alone:

| Told of a retirement | All know | All have one key | Busiest channel, in all | Its worst 5 s |
|---|---|---|---|---|
| One craft | 10 s | 15 s | 42 kB | 65 kbit/s |
| All at once | 5 s | 15 s | 48 kB | 50 kbit/s |

That is 1.3 s of a 300 kbit/s channel, once. The 25 craft of one channel used to spend 510 kB on handshakes at every cold start.

## The nonce

Images roll counters back, so no disk may hold one. These figures are arithmetic, for 300 craft with 15 boots a day over ten years.
Each byte costs 0.2 kbit/s of the busiest channel.

| Option | Bytes with craft and tag | Chance of any repeat |
|---|---|---|
| A random name of 5 bytes, and a counter of 3 from zero | 18 | 1 in 3 |
| A name of 7 bytes, and that counter | 20 | 1 in 160,000 |
| **A counter of 8 bytes from a random start** | 18 | 1 in 3,400 |
| AES-SIV, which forgives repeats, with a short counter | 24 | Harmless |

The first was the first guess. It wastes the counter's upper bits, which are nearly always zero. Frames name no key: a receiver tries
the few that it holds. A hint of one byte was dropped for that.

## What is given up

- **Forward secrecy.** A stolen craft opens what was recorded under the key on its disk, and any bundle what was recorded before the
  first retirement. Summaries are cumulative, so its disk has all that anyway, but for the timing. Keys of later retirements stay safe, and so do
  those between, once the disk has overwritten them: they travelled under X25519 keys that end with their boots.
- **Pairwise tags on saves.** Any member can now speak as any other on a radio. A member could already forge any summary.
- **Freshness of a first frame.** Without clocks or a round trip, a craft cannot tell a stranger's first frame from a recording. Summaries and
  acknowledgements name a boot and a count, and stay true. Catching up is bound to a nonce of the reader's boot.

## Direct links keep TLS

There a handshake costs nothing that matters, and the attacker may be anywhere on the internet. The fleet key would give up all
three of the above, and let a recording from a false address redirect a craft's replies. So two envelopes remain. They share the window
against replays and the count of losses.

## What a second reading found

A model that had not written the code found no leak of a key and no repeated nonce, but five ways to keep a craft from the others. Each has a test.

| Fault | Mend |
|---|---|
| A craft that was off met only craft added since. It took them for another fleet, and they saw that it was behind and left the asking to it | An added craft also asks those that are behind |
| One frame of a stolen craft, under a member's name with the highest counter, silenced that member even under the next key | The windows against replays end with the key |
| An outsider who repeated one cut packet drew every question to a boot that had ended | After twelve questions in quick succession, every other one is to all in range. Choosing the name at random would not do, since an outsider can offer any number |
| The first mend of that counted only unanswered questions, so a stolen craft answered them | All questions count |
| An added craft drew the greater key while alone. A craft that knew the retirement, but not the addition, never asked for it | An added craft also asks those with a lesser key, and a craft asks back one that its roster lacks |

## Smaller findings

- A second socket with a kernel filter woke a craft for frames that were addressed to it. Frames now wait for a tick, and it is gone.
- Two radios with one IP address used to be one link to a third craft. It now tells them apart, and saves with both. Linux still hides each twin from the other.
- A craft with a bad transmitter learned of it over the pairwise session. Dropping that report failed a test, rightly. It now rides in every eighth frame,
  so that loss adds no frame.

## On slow radios

Along a line of eight radios of 64 kbit/s, a new key took 97 s. A roster's page lasts 0.15 s there, and half of them meet a frame of the next craft, which the sender cannot hear.
The repeat came after 9 s, because the pauses followed the radio's rate, as if twenty craft were always in range. Trying other shapes showed two more causes.
All who heard one unread frame asked at once, and collided. And a craft that had waited 8 s drew a rival key, which then crossed the fleet again.

A craft now asks once with each of its own frames, and sends the roster once. Those already follow the crowd, and are spread in time.
The figures are median seconds until all neighbours understand each other, on the colliding channel with 10% more loss, after one craft is told. A line has 40 seeds, and the others six.

| On 64 kbit/s | A line of 8 | 25 in range of each other | A grid of 36, some six hops wide |
|---|---|---|---|
| Before | 97, at worst 200 | 40 | 93 |
| Only a longer wait before drawing a rival | 117 | 31 | 68 |
| Only a turn with each own frame | 19 | 33 | 38 |
| Both | 18 | 25 | 38 |
| **Both, and the question goes with that frame** | 17, at worst 29 | 21 | 33, at worst 42 |
| The same on 300 kbit/s, and before | 9 for 12 | 7 for 9 | 12 for 17 |

A hop takes about four beats, so 30 s cover about 7 s divided by the beat in hops. The grid, whose beat is 1.6 s, needs about 90 kbit/s for its worst case.
