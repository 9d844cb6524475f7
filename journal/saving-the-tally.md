# Saving the tally with the batch

## The problem

In 0.9.0 a craft's days lay on its own disk until a station fetched them. Independent models that tested the stations showed what that cost.
A lost disk or a retirement left three days with 0 passages for 24, and one bad block took 29 days of 30. A second copy took its days along when it was stopped.
A draft also held the one batch that a full disk could not save, so a station counted none of that day. And the open day lasted only by a replay of the learner's log.

The aim was that a saved batch's part in its day outlasts any two bad disks, for about 3 kbit/s at the busiest place.

## What is saved

| Option | Verdict |
|---|---|
| The tally inside the fine body | Settling would gossip every draft to all 300 craft, and the model would have to step over it |
| Gossip each sealed day to every craft | 434 MB a year on each disk, which an empty disk would have to fetch by radio. It does nothing for the open day |
| A tally for each boot, saved like that boot's partial sum | It has no forks, and needs no old keeper. But a drone's day would take 24 to 40 kB for 4, and young sums change their codes about ten times as often. Only counted |
| A draft to the keepers each hour | It loses that hour |
| **The rounded open tally goes with the head from boot to boot, and each save carries its change** | Chosen |

The core sees a draft, a sealed tally and a spare as opaque bytes, with a `diff`, a `patch` and a `parts`. A draft lives in the ledger's record of its head, so it shares that head's commits, salvage and hand-over.
A sealed tally is a named piece that `trim` never drops, so it shares the shelf, its checksums and the backups.

The craft still keeps exact sums, by the learner's checkpoint and log, and seals those. Going on from rounded sums at each of 20 boots would lose every gain of under half a step.
If the replay does not lead to the saved draft, that draft is sealed as it is, and a new tally begins. So no code resumes from rounded sums.

## The rounding

A sum's code is `steps * log2(1 + sum / unit)`. Three factors for each raster restore its true totals, or a standing sensor's watch would be 4% off in all its squares at once.
`benchmarks/draft_cost.py` flies four patrols for a day. The error is that of the traffic in blocks of 1 km, against the exact tally.

| Steps; units of metres, vessel seconds and watched seconds | Bytes a save, at 0 h, 1 h and 8 h | Whole, at 8 h | Error, at 0 h, 1 h and 8 h |
|---|---|---|---|
| **8; 128, 16, 32 (direct links)** | 60, 23, 15 | 3.8 kB | 2.5, 2.2, 1.5% |
| 4; 1,024, 256, 512 | 16, 13, 11 | 2.0 kB | 45, 31, 11% |
| 4; 256, 48, 256 | 20, 14, 11 | 2.6 kB | 12.5, 7.5, 4.3% |
| 3; 256, 32, 96 | 23, 14, 11 | 2.5 kB | 10.8, 6.1, 5.1% |
| 4; 256, 32, 64 | 31, 15, 12 | 2.7 kB | 6.4, 4.3, 2.9% |
| **4; 256, 32, 96 (radios)** | 27, 15, 12 | 2.7 kB | 6.3, 4.3, 2.9% |

The second row was our first choice for radios, by an estimate. It saved almost nothing after the first hour, and an independent model found a zone that read 0.25 for 0.42 from it, outside its margin.
The first hour costs most, since young sums pass through many codes. The estimate of 6 bytes a save had counted only the codes: the label's counts and the code's framing take about 8 more. Moving those two counts into the first byte should save about 4.

## Forks

A rolled-back disk, or a second copy, goes on from an old draft. Both tallies then have the batches from before, and "the larger wins" loses the other side's. No boot can know that it is the only one, since a save may not wait for anybody.

So a draft has a second sheet: the sums from which its boot began. It costs one flag when the boot starts, as its keepers have those sums already. The difference of the two is what that boot alone has added.
A guest may be in both histories, so each is also saved alone. These *spares* stay until the sweep of partial sums has passed them. If their craft meanwhile calls the roll, is retired or shows two heads, every holder seals their parts.
A station then looks for the tallies that count most calls and none twice. Taking the largest first is not enough, since only the side that consists of whole boots has parts.

We also weighed putting each tally into its partial sum, so that a merge would add them. But both histories seal on their own, so the station would still have needed a cover.

The price is that every roll call seals the few spares of its craft, also when there is no fork. A sensor that stays on an old feed can make that some thousand tallies of about 300 bytes.

## Keeping three copies

A summary is on every disk once it has spread, but a tally stays on three or four. Disks that fail one by one over years would take them all. So holders know each other, and make new copies when fewer than three remain.
No new signal was needed. A craft whose disk is in doubt calls the roll, and the roll ends only when every craft has answered. Each strikes the caller from its lists in the commit that precedes its answer.
The same deposits give 0.9.0's days their keepers after `wakemap upgrade`.

A keeper whose image is rolled back without any trace calls no roll, and so a copy may be missing unnoticed. That counts as one of the two bad disks until another holder fails.

## Dates

A boot's link lists positions, each with the first and last day of the batches from there on. A step changes that only when a batch falls outside, so twice a day. The range widens at once, and narrows again only after twice as many batches as the time before, up to 4,096. So two sensors with different clocks cannot make a link grow.

## What it costs

These are from `benchmarks/air_model.py steady --kbit 300 --loss 0.1 --motion patrol --age 1 --world mixed --boot 10 --warm-up 45 --kbit-from 30 --up-s 1500 --seconds 120 --stay 14 --tape-s 2000 --seed 260001`, one run each. Without `--hour`, saves carry no tallies, as in 0.9.0.

| 300 patrols | The busiest place, kbit/s | Of that, changes of drafts | Whole drafts | The median place | Median save |
|---|---|---|---|---|---|
| No tallies | 46 | | | 28 | 2.24 s |
| `--hour 0.25` | 51 | 2.8 | 1.1 | 31 | 2.26 s |
| `--hour 8` | 50 | 2.1 | 1.9 | 30 | 2.26 s |

So it is 4 kbit/s, and 5 in a day's first hour. **That misses the 3 that were estimated.** The estimate had left out new keepers in flight, which are half of it.
Midnight, when every craft seals at once and sends about 7 kB, was not measured.

A batch takes its craft 0.7 to 0.9 ms, where 0.9.0 took 0.3 to 0.5, and each keeper 0.1 ms. Each disk gains about four tallies a day, of 4 kB each. A storm takes about three times as long.
A radar of 15 km with scattered traffic sent twice the bytes of 0.9.0 with the coarser rounding, by an independent model's trial.

## What the storms found

Each storm now runs the real recorder on every craft. Each batch sails in a square of its own, a day passes in 20 s, and some batches are late, discarded or of many days.
After each heal, every batch must be in its day once, on three craft's disks. After more than two bad disks only doubling is checked. No craft may serve an unsaved batch, and every link's dates must hold.

We ran about 1,100 fresh storms while the code changed, from seed 260000 on, and not the 2,000 that we had aimed at. One lost a batch from its day.

- **Hand-overs stalled** in three storms, for [an older cause](bugs/hand-overs-started-again-for-ever.md).
- **A shelf was lost while a save waited,** and the save then finished without its sealed tally. A tail's tallies now stay in the ledger.
- **A keeper served a draft that was on three disks, but that no craft counted yet.** A craft now serves only what its own reads count.
- **Two storms passed their bound on memory,** with about a thousand tallies at a craft. Each name takes some 400 bytes, and the bound now allows 500.

Real craft of 0.9.0 found one more. A new field with a default is still written, so the last item of a hand-over and the checksum of a leap had changed, and no hand-over between the two releases ended.

## Not done

- A day that comes from a draft has no wider margin than an exact one.
- A keeper's draft is sent whole to each new keeper. Craft that roam have drafts of tens of kB, and change keepers often. That was not measured.
- In storm 261387, after 25 bad disks, three craft held and served a tally whose batch no craft had counted. It was not traced. A station admits no such tally.
- A shelf that is lost alone comes back at one tally in five minutes on radios, since the answers ride on cards.
