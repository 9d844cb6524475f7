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

## A sunk drone that nobody retires

In the 46 days that showed the problem, a keeper's memory had also grown from 100 to 160 MB. That fleet had both a sunk craft and a new card. We meant to mend what the sunk craft costs, and first measured it alone.

Seven real craft ran beside a sunk one, and four of them booted 2,090 times in all, which stands for 29 days. It was one run, on a busy machine, and was stopped before its final count.

| Day | 1 | 7 | 14 | 21 | 29 |
|---|---|---|---|---|---|
| Memory of two keepers, MB | 100; 108 | 103; 115 | 104; 116 | 105; 117 | 105; 118 |
| Their data folders, MB | 2; 3 | 15; 18 | 32; 38 | 49; 50 | 52; 53 |
| Bytes of a status | 705 | 724 | 725 | 730 | 732 |

After the first week that is 0.1 MB a day, which would give 140 to 165 MB after a year. So most of the earlier growth was probably the new card's, which `replace` ends. We did not run the new card alone.
The folders' rise slowed near 50 MB, probably because the ledger's journals had reached their size.

`python benchmarks/years.py boots --days 365 --seed 184020` ran replication alone for 288 of its days. Versions and tokens kept their seven entries. The core's memory rose from 1.0 MB on day 36 to 4.9 MB, with the names of 41,244 partial sums.

**So memory stays small, but does not level off, and no whole year was run.** The sums await the sunk craft, since it may hold a second history that only they could mend ([the argument](waits-that-stay.md#old-feeds-beside-a-craft-that-is-off)).
Dropping them after some time would weaken that promise, so nothing was changed. `status` and the alerts now say to retire such a craft.
