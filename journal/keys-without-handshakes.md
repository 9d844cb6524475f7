# Keys without handshakes

**Nothing here is built or measured.** This is the reasoning so far, for whoever designs the radio's frames.

## The problem

On a radio, each pair of craft runs TLS, about 1.7 kB by unicast, before either can read the other's broadcasts. On
[a channel that collides](a-channel-that-collides.md), retries and ARP double that, and twelve craft jam themselves as they start.
Craft that move meet strangers all day. So a craft must be understood from its first frame.

## Options

| Option | For | Against |
|---|---|---|
| Pairwise keys, derived from public keys in the roster | No shared secret | A broadcast is read by all in range, so it still needs a sender's key at each stranger, and handing that over is a handshake |
| One fleet key, wrapped for each craft in the roster | No exchange at all. Whoever speaks under an old key is sent the roster, as a retired craft is today | The authority must know each craft's key. A restored folder does not know those of added craft, and the join of two rival rosters has no key |
| One fleet key that the craft replace themselves | No change to the authority, and no migration | After a retirement each craft needs one handshake, and two craft may draw rival keys |

The last looks simplest. While nobody is shut out, the key follows from the bundle's secret. The first craft whose roster shuts another out draws a new one.
A craft that hears a key which it lacks gets it, with the roster, over one session of the kind that direct links keep anyway. Of rival keys the greater wins.

## What a frame then needs

- **A nonce that no disk can repeat.** Images roll counters back, so each boot needs a random name in the frame, and a key derived from it.
  By arithmetic that is 7 bytes more a frame, or 1.5 kbit/s of the busiest channel.
- **No trust in a first frame's freshness.** Without clocks, a craft cannot tell a stranger's first frame from a recording. Summaries are harmless to replay.
  Whatever tells a craft that it has caught up, or that a keeper is there, must be bound to the name of the reader's own boot.
- **An account of forward secrecy.** There is none between retirements: a stolen craft opens every frame that was recorded since the last.

The second point is a rule of spreading, so the two should be designed together.
