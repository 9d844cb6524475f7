# Rolling upgrades

## The problem

Every release so far has split the fleet until its last craft was upgraded, and a third of the craft are always off. Six craft that were upgraded from 0.7.0 in steps showed what that costs.
With two upgraded, those saved nothing. With three, each half refused the other's tokens. With four, the old two saved nothing.
Digests misled too. On the same data, 0.7.0 and 0.8.0 gave one digest, and densities of 2.575179 and 2.574791.

## The design

**A release reads its own format and the one before, and writes the one that the signed roster names.** CockroachDB and Kafka finish their upgrades in a like way. The step to format 8 is the last that splits a fleet.

| Part | Where | What it does |
|---|---|---|
| The newest format that a craft reads | Its card | Cards outlast an absence, so the craft need never be up together. A card of an earlier release reads as 7 |
| The format that the fleet writes | The roster | It never falls, since rosters join by the maximum |
| `wakemap upgrade` | `admin/upgrading.py` | It raises that by one, if the latest card of every serving craft and station allows it |
| `Release` | `release.py` | It has the release's name and format, and converts each datagram and frame between the core and the links |
| The digest | `node/reading/snapshots.py` | It includes the release's name. Tokens do not |

Once the number has risen, all craft read both formats. So it does not matter when each hears, and one that returns still writing the old format is understood.

| Option | Verdict |
|---|---|
| Each pair of craft agrees on a format | No. A broadcast has many readers, and a head is passed on by craft that its writer never met |
| Craft raise the number themselves, once all cards allow it | No. It cannot be undone, so the administrator should first see the new release work |
| Only add fields, which older craft ignore | No. They drop such fields from the cards and heads that they pass on, and one version then has two contents. Both ends also take a checksum of a pull, and a page's name is the hash of its bytes |
| The core asks for the format wherever it encodes | No. Six files encode messages. Converting at the driver leaves the core one format, as migrations do for the disk |
| Mark each message of a later format, so that an old craft can name the cause | No. A frame has no spare bit, and a byte of every frame is too dear for a craft that was installed with both old wheels and an old bundle. With a current bundle, or at any command, it names the cause |

## The trial

`tests/later_release.py` is a whole `wakemap` command with another `Release`. It reverses and marks every datagram and frame, so today's release can read none of them. No source is edited.

`tests/admin/rolling.py` gives each running craft a sensor of 200 rows a batch, which never repeats a call. A third of the craft are switched off, and the others are upgraded one by one.
Halfway, the two releases must agree on versions and counts, take each other's tokens, and differ in their digests. `upgrade` must then name the third that is off.
Those return upgraded while another third goes off, and `upgrade` succeeds. The last third returns without having heard. CI runs this with six craft.

| Run, once each on four cores | Batches sent | Saved at the first try | Median save, s | Longest, s | Counts |
|---|---|---|---|---|---|
| 30 craft on direct links | 1,571 | 1,571 | 0.17 | 1.4 | Exact at all 30 |
| 9 craft on radios, all in range and without loss | 186 | 186 | 0.41 | 2.5 | Exact at all 9 |

A craft's own sensor pauses while that craft restarts.

## What the release of format 9 must do

- **Override `to_wire` and `from_wire`.** Both must work on a single datagram or frame, and neither may make it longer than the links allow. A message that is sent in fragments cannot be converted there.
- **Gate what is replicated on the roster's number.** A new field of a card, head, step or body must not be written until the roster names 9, since older craft pass those on. The core has the roster for that. The trial has no such change.
- **Leave the frozen parts alone:** the handshake's first byte, the label of the radio's keys, the beckoning of a retired craft, the envelope of the roster, and tokens.
- **Mind the disk.** The store's format is separate, and a disk is converted when it is opened. A release that changes it cannot be taken back even before `upgrade`.
- **Run the trial against the real release before it.** Today there is none that could take part.
