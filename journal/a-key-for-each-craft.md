# A sensor key for each craft

## The problem

The guide put the fleet's one `sensor.key` on every craft. On four real craft, that key saved a batch after `retire --stolen`, though the manual said that a stolen craft cannot write.
The remedy was to replace the key on every other craft, and until the last had it, the thief could spoil the map for good.

## Options

| Option | Roster, among 1,000 craft | Verdict |
|---|---|---|
| Drop the shared key at `retire --stolen` | As now | No. Every sensor stops until someone visits it |
| List each craft's hash in the roster | 32 kB more, which does not pack: about a second of a 300 kbit/s channel at each hop, for each change | No |
| Derive the keys from a secret that the craft share | As now | No. The thief has that secret, and derives the other craft's keys |
| Accept a key only at its own craft | As now | No. A feeder needs a stand-in while its craft is down |
| **The authority signs the craft's id** | As now | Chosen. Every craft already has the public key, and the roster already says who is shut out |

## A key that leaks without its craft

A bare signature could be revoked only by retiring its craft. So the key also names the fleet's sensor key of its time, by eight bytes of its hash, and works only while that does.
`keys --new sensor` and `--drop-old sensor` then replace all of them, by the rules that already cover restored and rival folders. Ed25519 signs deterministically, so a restored folder writes the same keys again, and stores nothing.

The key lies in the bundle as `sensor.key`, which the guide installs at the path that the feeder's unit already read. A fleet from 0.8.0 gets the files at its next command, and its shared key works until it is dropped.

## When it ends

It ends when its craft is shut out, and not as it is retired: a craft that still hands over is trusted like any member. A feeder aboard that still holds rows gets a 401 that names the cause, keeps them, and reads its key file again.

## The price

A key has 112 characters for 39. A craft checks each signature once, and remembers 256 keys. The fleet's own two keys still outlast a theft, so the guide keeps them ashore, and `retire --stolen` says how to replace them.
