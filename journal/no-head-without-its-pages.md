# No head without its pages

A *head* is a craft's summary. Its *pages* list the boots that it holds, and are needed to compare it with another head of that craft.

## The problem, and how we knew

Up to 0.8.0 a head travelled alone, and its pages followed at leisure. So a disk could hold a head that nobody could explain. Nine of [2,000 storms](fresh-storms.md) failed, seven for want of a page:
a head was never counted, its feeds got `unknown`, a craft refused reads for good, or joined craft differed. Each earlier fix had added a rule: wards, spare pages, looked-up links, heads set aside, reads that stand, and
[a shelf](a-shelf-for-old-pages.md) that the core asked like a neighbour. The shelf halved the failures. The checker excused the rest.

All of them have one root, so we removed that. **A craft takes a head only once it has all its pages.** Whoever sent the head has them, by the same rule.

## Options

| Option | Result |
|---|---|
| Pass on the heads at which reads stand | Not built. It mends craft that differ, but not a head that has outlived its pages |
| Show a disk's first head of a craft without its pages | Not built. That disk may be the last to have the head, which is the old bug |
| A head without its pages counts as not received, and all pages stay in the ledger | The prototype. With no excuse for a page, four of 2,000 storms failed, and none for a page. Two exceeded the bound on memory. It dropped a stored head that lacked a page, and an empty disk could not have caught up |
| **The same, with a shelf that the core reads directly, and with the three rules below** | Chosen |

## An empty disk must save at once

In the prototype a head without pages had simply not come. So every exchange would have sent all 300 heads again, none would have been complete, and a craft saves only after a complete exchange.
With 56 MB of pages for each year of 300 craft, that is hours on a radio.

A head that awaits its pages is therefore *early*, and gossip leaves its key alone. A pull names those keys, and a radio neither asks for them nor awaits them in a listing. The craft has then caught up, and saves from nothing, as a lost disk often did before.
Only its first answer awaits the pages. They come from neighbours alone: on cards they would cross the whole fleet. All early heads are forgotten once no page has come for 4 to 20 s, or one whose sender has left would block its key.

We gave five simulated craft the heads of 300, with 5.2 MB of pages, and emptied one disk. Each line is one run.

| Links | Its first save | Other craft's saves meanwhile | Pages | By calculation, for a year of 300 craft |
|---|---|---|---|---|
| Direct | 0.4 s | 0.1 s | All within 10 s | Under two minutes |
| A radio of 300 kbit/s | 7.9 s | 0.3 to 0.5 s | 9 kB/s | 1.7 hours |

**This is the design's price.** Under 0.8.0 that craft answered at once, and took a day of flight for the pages. Now its reads wait, and it fills up to 45% of its channel meanwhile, beyond which it slows down.
The installer can spare it all that by copying any craft's `shelf.db`, since pages are named by their hash. We have not run this among 300 radios.

## Disks that have a head without its pages

Release 0.7.0 kept old pages on only a few craft, 0.8.0 fetched them slowly, and any `shelf.db` can be lost. We weighed three ways to open such a disk.

| Way | Verdict |
|---|---|
| Fetch all pages before the core starts | After an upgrade the whole fleet would wait at once, with no gossip to find neighbours by. A lost shelf would be worse than a lost disk |
| Take such heads out, and put them back when their pages come | Checkpoints, the log of gossip, roll calls and hand-overs would each need to know of them. That is the heads set aside again |
| **Leave them where they are** | Chosen. One head is counted exactly without its pages, and no other craft takes it from here without them |

Such a craft answers and saves. It builds no save or mend on that head, so its next save begins from nothing and is mended later. It withholds reads only if it has two heads that it cannot compare.

For a page that is on no disk, the design had the administrator sign a stub into the roster. That is not needed: craft already say on their cards what they lack. Once all have, the page is *lost*, which each disk records, and heads do without it.
Calls on its boots get `unknown`. A second head that only this page could explain is left out of reads, and `status` says so. Of two, the one with fewer batches is left out. By rank, as before, a lost disk's first three batches could have displaced ten years.

Our first version let a craft that had shown the smaller head leave it out too. The checker at once found a read that went backwards at a good disk, so such a craft still refuses reads.
We had also expected a disk to take no head while it lacked a page. But two rival mends then never became one while a craft was gone. A page that a stored head lacks anyway now holds up no other.

At first a card named as lacked only what another craft wanted. So if one disk alone had such a head, it gave the page up, and no other craft could. They never took the head, and counted 0 batches for its 7.
In storm 398 that also kept three roll calls open for good. A card now names the pages that its craft has given up, too.

That storm then ran on into the limit above: an empty disk's eight saves were left out with a small old summary. [A mend now takes the part that is sure](mending-what-is-sure.md).

`tests/replication/test_upgraded_pages.py` opens four fleets that 0.8.0 left in these states.

## The shelf

Pages and pieces go into the ledger with their head, as before, and move to `shelf.db` 256 kB at a time. Writing them there at once would have been simpler. But each save of a guest would have cost a second transaction,
a piece could have reached the disk without its head, and a failing shelf would have stopped saves. Now an item leaves the ledger only when the shelf has given it back.

A boot must know that it has all pages, and cannot read them: a year of 300 craft takes 2.8 s on this machine. So the ledger records how far each craft's pages are complete, with a random stamp that it has also put on the shelf.
With the stamp there, a boot takes 1 ms. Without it, as after an upgrade or with a copied shelf, the craft reads all pages once. The file takes 64 MB for 56 MB of pages.

The core reads the shelf in its own thread. At first one connection served reads and writes, so a write on a slow disk would have stalled the whole craft. It now has two, with SQLite's write-ahead log.
A read that the disk itself holds up still pauses the craft. Saves and usual reads make none.

Memory now has only the names of pieces, so the cap of 4,096 awaited ones is gone. A craft that is gone and not retired costs each disk about 270 MB a year by calculation, and after three years batches are refused, with its name.
Pieces on the shelf have a checksum, but no parity. A damaged shelf is a bad disk for the pieces that it loses.

## Two stalls that the storms showed

Both were in 0.8.0 too, and neither came from pages.

- **A radio that had stopped hearing anybody never said so,** since an empty list of neighbours was not sent. Others kept it as a keeper, and each save waited until another keeper lost patience. We had taken this for a fault of relaying.
- **Each share of a long mend's pages waited for a timeout,** since a radio did not take the keeper's reply for the end of that letter. A mend on a ring took 31 s, and takes 4.

## The result

The storms excuse nothing for a page any more. [Fresh storms](fresh-storms.md) has the count.
