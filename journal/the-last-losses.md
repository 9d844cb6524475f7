# The losses that chained boots left

[Chained boots](chained-boots.md) ended the losses of 0.6.0, and left a dozen smaller faults. Each is either mended here, or shown to be beyond any protocol.

## Pieces are fine on radios too

Keepers on radios got a boot's piece coarse, and a mend made that final: a restore lost 6% of the vessel time. Fine pieces had cost 21 kbit/s of the busiest channel.

| Option | Verdict |
|---|---|
| Let pieces settle as heads do | A disk that is lost in flight never settles, so its last boot is still coarse |
| Fine pieces only while the disk is in doubt | Free as a rule, and exact for every rollback that a craft can tell. But an image or a second copy does not know that it has forked |
| Subtract the common head from one of the two | Components merge and cells split, so sums cannot be parted |
| **Always fine** | Chosen. It is the only one that ends the loss, and it deletes the second piece that the origin kept |

The 21 kbit/s had misled us. They were for 300 craft that had all just booted, with a save for each batch. A piece soon grows calmer. And once a save covers
several batches, a coarse piece is not cheap either, since the codec predicts only a single step. These are bytes a second for one craft, fine and (coarse), from
three sectors of seed 3 by the streams of `benchmarks/steps.py`:

| World | A save for each batch, minutes 1 to 5 | A save every 2 s, minutes 1 to 5 | The same, over a flight of 50 minutes | Every 4 s, over the flight |
|---|---|---|---|---|
| `patrol` | 51 (4) | 38 (11) | 31 (10) | 20 (6) |
| `fields12` | 93 (5) | 63 (12) | 39 (9) | 26 (6) |
| `lanes` | 22 (1) | 19 (9) | 12 (8) | 8 (5) |

With 20 craft in range and a save every 2 s, that computes to at most 5 kbit/s more, before retries.

## A mend opens pages

We had blamed a stranded fork on two copies that each mend. The cause was simpler. One head had a page, and the first two batches of a boot that had begun
from nothing. The other was that boot with five. The first cannot be the start, as the boot's piece overlaps it. The second could, but the mend opened only those
pages that a *comparison* needs, and so never saw the boots whose pieces would do. It now opens one page after another for as long as no start could make the whole.

Storms with room for only eight pieces used to skip the check for a whole map. With the check, seed 153 showed a keeper that acknowledged a save and dropped its
guest's piece in the same commit: a hand-over had just brought older pieces, which counted as newer. The pieces of a held head's last save are now never dropped.

`settle` never ended where a head had lost its fine body in a fork that could not be mended. Such a head is now mended alone.

## Calls that 0.6.0 answered `absent`

Release 0.6.0 said `absent` in two cases. Either a later boot had taken the stream over, which is on every disk. Or its writer had closed the feed for want of keepers, which
was only in its memory. The sensor then sent the rows on a new feed, so a repeat of the old call must not count.

- **A feed that had ended on disk stays ended.** A number that no head holds gets `unknown` with `"counted": false`, on which the client and `feed` send the rows
  under a new call. So a sensor that never got 0.6.0's reply is exact too. `absent` itself would serve older clients better, but the interface has dropped that word.
- **A feed that was open on disk takes the call.** No rule can do better. Take one fleet in which the call was answered `absent` from memory, and one in which the craft
  was stopped just before the call came. Their disks are the same, and so is the repeat. The interface demands that it be counted in the second.

We tried to narrow the second case by closing any feed after whose last batch a newer feed began. But that is also how two sensors of one craft look, and a
client that follows the manual would lose a fresh batch, to protect one that repeats a call after its final answer.

## A call that only a missing page can tell

We had guessed that storm 61299 should have answered `unknown`. In fact its craft was on an island, and had lost the page that lists the feed's boot, as had both its
neighbours. The call may be in that page or not, and nothing in reach differs. `saved` could lose the batch, folding could double it, and `unknown` makes the sensor drop a batch
that the heal will decide. So it stays `pending`, and now says why. Fresh batches are saved meanwhile.

The storms' demand for progress in a partition was wrong for this call. They now excuse a call only if that was its last reply, and the checker itself finds a page
of that craft on no disk of the group.

## Heads that are set aside

A head that waits for a page is not passed on, and should not be: a craft that returns after a week has 300 of them, all outdated. It asks the whole fleet for the page, and
passes the head on once it can place it. The real fault was that a page which had been given up was never asked for again, though an old disk can bring it back. It now stays wanted.

## `finished`

A disk in doubt used to finish its rounds after 512 boots, to keep `version` bounded. One cannot have both. The awaited craft may hold a batch of an earlier round, so `before` must stay,
and then every later boot must stay in `version`, where no entry may fall. We chose the right answer: `version` grows by one entry a boot until the awaited craft has been up or is retired.
That craft answers no reads meanwhile, and names whom it awaits.

A fork that can never be mended has no such remedy, so there the bound stays. Its second head has then been in gossip for 512 boots. We first also demanded that all craft be heard, but a
link is made in a boot's first second, and a fleet that works in shifts is never all heard.

## Images that 0.6.0 noticed

| Sign | Why it had gone | Now |
|---|---|---|
| Keepers that boot a little later, after a power cut | Heads name no keepers | The ledger has those of the last save. If the neighbours have just booted too, reads await two of them for up to 8 s |
| A feed of a boot that the disk does not know | A boot that saved nothing left no trace | The ledger has the last round that it named, before any feed of it is given out. A later one starts a roll call |
| A feed's number beyond the disk's | With 32 calls in flight a gap may be innocent | The gap is judged by the feed's least call. Reads wait only while it stays open and two of those keepers have not been heard |

A copy from just before a power cut passed for the folder, since the cut undid the replacement of its canary. The time of the last change cannot tell that from `chown -R`.
So the folder is now synced before a batch is called saved. On ext4 that costs the device 16 kB and 1.3 ms a save, in 200 commits on a loop device.

## A retired craft's feed

Any craft took new numbers on it for ever. But a new number cannot be told from the repeat of a call that a restore has lost, and `feed` repeats hundreds of those. Repeats carry
`?skip=true`. So without that, a craft takes only the 32 calls that may have been in flight when it first told the sensor, and refuses the rest.

## A discard, and a reboot without a clock

A row's `t` and `age_s` add up to the sensor's clock, which now dates the discard if the craft's own has gone back. If both have, nothing spans the reboot: a backlog from
before the discard and one from after it are the same bytes.
