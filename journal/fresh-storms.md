# Fresh storms

The aim is that 2,000 fresh storms pass.

## Since a mend takes what is sure

Seeds 223000 to 224999 ran [without the excuse for a second copy, and with a check of every 410](mending-what-is-sure.md). None lost, doubled or hid a batch, and none showed the case of that excuse.
In 53 a token got a 410. In one, a craft refused reads for a page that was on no disk, and was emptied. None left a batch uncounted for such a page; of all storms, only 398 is known to.

Two stalled, and did so before that change too. In both, a roll call awaited a retired craft that could not find the fleet, though one side had an address of the other.

| Seed | Cause | Mend |
|---|---|---|
| 224108 | The craft was retired before any card of it had spread, and so were all its seeds. Serving craft beckoned only at the addresses on cards | They also beckon at their seeds that no card names |
| 224991 | The others had moved and lost their disks. It had heard one at its new address, but sought heirs only by cards and seeds | It also tries where it last heard each craft |

Both plans are in `tests/replication/plans/storms/`.

With those mends, seeds 225000 to 226999 lose, double and hide nothing, and none meets a lost page. One fails: in 226168 a radio needs 31 s, for 30, to save a backlog of repeats through one relay.
That is a known wait, and the storm failed there before these changes too.

## Since a head needs its pages

At 354ca783, seeds 220000 to 221999 all pass, and the checker [excuses nothing for a page](no-head-without-its-pages.md). The first 600 had also passed on a draft; the other 1,400 had never been run.
That bounds the rate of failures at about 3 in 2,000, with 95% confidence.

Two things were easier than below. After more than two bad disks, the checker excused a read that a keeper's second copy has misled, since no rule can mend that.
And a storm's healing retires with `--stolen` each retired craft that no longer exists, [as the manual now says](a-roll-call-awaits-hand-overs.md).

## In 0.8.0

The rest of this page is about that release. On its final rules, nine of 2,000 failed.

| Code | First seed | Storms | Failed | For want of a page |
|---|---|---|---|---|
| 30935baa | 203000 | 980 | 11 | 7 |
| With [the shelf](a-shelf-for-old-pages.md) | 203000 | 1,330 | 7 | 3 |
| Two later drafts | 205000, 207000 | 1,930 | 10 | 7 |
| cc453ea0 | 209000 | 1,750 | 8 | 7 |
| 3b49ca0c, with the same replication | 211000 | 250 | 1 | 0 |

The first four runs were stopped for want of time. These seeds drew other faults than they do now that [faults are a plan](plans-of-faults.md).

## What they found

These are mended, each with a scenario: [a double](bugs/standing-stand-in-doubles.md), [a read that went back](bugs/blank-disk-forgets-its-word.md), [a save in a finished round](bugs/lost-disk-saves-in-a-finished-round.md),
[a stalled mend](bugs/lost-parcel-holds-up-a-mend.md), [a late settling](bugs/pieces-hide-a-fine-body.md) and [late answers](bugs/old-feeds-answered-late.md). Storm 202049 already passed at 30935baa.

| Still failing | Storms | Cause |
|---|---|---|
| A craft refuses reads for good, after three or more bad disks | 315, 209423 | A head outlived every disk with its pages, before others had fetched them |
| Craft differ in a lull | 98, 209309 | A cut came between a head and its pages. Where all of them stand, they could pass on the heads at which they do |
| Reads lack own batches, after three or more bad disks | 202802, 206334 | A keeper's second copy answered the roll call |
| Radios agree late after a mend | 80774 | Two rounds of fetching pages, the mend's save, and its new pages took over 30 s together |
| Too much memory | 203216, 205535, 210595, 211142 | Hundreds of heads, mostly kept as pieces. Their number has a cap, but a simulated head grows with its batches. The first two now pass, probably only because later changes reshuffled them |

Storm 80774 is 1.1 s late. In 210595, after 32 bad disks, a craft holds 2.54 MB: 1.03 in 629 old heads, and 0.44 in parcels on their way out. A minute later it holds 1.82 MB, so that is no leak.
Both are expected failures with a bound. The second counts the heads' bytes, since the whole footprint is within 3% of its limit, and depends on Python's version.
Storm 211142 is like the second, so it has no test of its own: after 35 bad disks a craft holds 1.39 MB, for a limit of 1.32, and 0.68 of that is in 325 old heads.

No rule can mend the third row. The caller hears the same as if that keeper had been restored and moved, and must then answer. The checker excuses a copy only if it ran when the caller booted, and we have left it so.

We had expected the shelf to end the failures for want of a page, since all seven had a small cap. It halved them. In a storm a page is sealed every second, so the seconds before it is fetched matter; a drone seals one every two days.

## A storm is deterministic

We compared every datagram, frame, commit and line of the trace between two processes with different hash seeds, for 45 storms at 30935baa and 23 at cc453ea0. All were equal, but for the order of the records within a commit.
Any use of a real clock, `os.urandom` or an unseeded generator would have ended those runs. Only one machine was tried.
