# Rolling upgrades: what format 8 provides

They are not built yet. Six craft that were upgraded from 0.7.0 in steps showed why they are needed: with two upgraded, those saved nothing; with three, each half refused the other's tokens; with four, the old two saved nothing.

The design is that **a release reads its own format and the one before, and writes the one that the signed roster names.** Format 8 has the two numbers that this needs, so the step to it is the last that splits a fleet.

| Number | Where | Meaning |
|---|---|---|
| `Presence.newest_format` | Each craft's card | The newest format that it reads. A card that an earlier release stored reads as 7 |
| `Roster.format` | The signed roster | The format that the fleet writes |

## What the next step needs

- **`wakemap upgrade`** raises the roster's number once the cards of all serving craft allow it. Cards outlast an absence, so the craft need never be up together. `/v1/roster` must report them. A craft that is put back to the older release shows the older number with its next card.
- **Freeze `wire.VERSION` at 8 where the links use it:** in the handshake's first byte, and in the label of the radio's keys. The card must then take its number from a constant of its own.
- **A craft whose roster names a format beyond its own** must stop, and say so. Nothing checks that yet.
- **The digest must include the release.** On the same data, 0.7.0 and 0.8.0 gave one digest, and densities of 2.575179 and 2.574791.
- **A new field needs the roster's number too.** Messages are arrays, and a craft ignores fields beyond those that it knows. But it then drops them from the cards and heads that it passes on, and one version would have two contents.
  Both ends take a checksum of a `Pull`, and a page's name is the hash of its bytes. A new kind of note on a card, or of part in a frame, is malformed to the older release.
- **The store's format is separate.** A disk is converted when it is opened, so a craft cannot go back to the older release with its data.
- **CI** should run a mixed fleet against the previous release.
