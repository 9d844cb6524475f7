# A lost card, and a sunk drone

## The problem

A drone with a new SD card answered no read for 46 days, because another craft was laid up. Each of its boots meanwhile added an entry to every craft's replies, so a status grew from 1 to 19 kB.
The wait is right. A read includes all that its craft has saved, and any two craft may have been the keepers.

## Options

| Option | Verdict |
|---|---|
| A command that ends the roll call | Not built. The craft's reads could then lack its own saved batches, which is the promise itself |
| Await only the craft that it could have used as keepers | Not built. That list was on the card. Putting it on other disks first would add a round trip to every change of keepers |
| Restore its backup | No help. A copy calls the roll too, since it may have saved more |
| Retire the laid-up craft | It works today, but ends a sound craft, and perhaps its only copies, for the sake of another |
| **Give the drone a new identity** | Chosen |

A new craft has saved nothing, so it answers as soon as it has caught up with any other. `wakemap replace` adds one on the same host, retires the old one, and packs the archive. It changes no rule of replication: it is `add`, `retire` and `pack` in the right order.

## Why no promise is weaker

- The old craft's batches stay counted. Those that only laid-up keepers hold come with those keepers, and a token that names them gets 503 until then, at every craft.
- A call in doubt on an old feed is a retired craft's call. Any craft takes its repeat, and it counts once.
- The old craft is shut out, so no other roll call awaits it. That gives up its disk, which is the one bad disk that the lost card already was. If it is running on its new card, it first hands over what it has saved since.
- The new craft's reads may lack the old one's last batches, as every other craft's may. The promise is of a craft, and a client that needs more carries its token.

The price is a new name, a new sensor key, and one more summary at every craft. The new craft is a keeper once three established craft have heard of it.

