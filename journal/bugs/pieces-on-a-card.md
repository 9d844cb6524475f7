# Pieces without their heads, and what heirs confirmed

A piece is a partial sum that a mend may need. No read can count one without a head that lists its calls.
So a disk that has a piece and no such head holds rows that are never counted.

## Storm 90567

At commit 395db5d1, after 44 bad disks, at least eight batches were never counted although a disk that returned had their rows.
We decoded every record that held batch 393. After the last restore, at 62 s, no disk had a head with it. One image had a stored *card* that showed the batch's piece to a mender.
Gossip took that card to the three other craft, and each stored it.

| Option | Verdict |
|---|---|
| Count the piece | Impossible. Its name is a hash, so nobody could tell whether another head has the call |
| Store a card only once the heads have come | They may never come |
| Store no card that shows a piece | The last card of a craft that is off also has its answers to roll calls, and the roster that it vouches for |
| Store it without the pieces, under its own version | One version would have two contents, and a step from it would give wrong notes |
| **Store it without the pieces, under the epoch before its own** | Chosen. Any real card of that boot replaces it |

This does not bring those eight batches back: every disk with their head had been rolled back. It ends the state in which a disk has rows that no craft can count.

The checker had a blind spot here. The log of gossip is compressed, so it saw a stored card only once a checkpoint had it. It now reads that log on radios.
On direct links the log may have gaps, by design, and the steps after a gap are not owed.

## Four faults of heirs

Each has a scenario that failed, and a mutant.

| Fault | Found by | Fix |
|---|---|---|
| An heir that had only heard of a head was spared it, and stored its pieces first | Looking for other ways in which a piece reaches a disk | It writes what it has heard before any piece, and not only before the end |
| It confirmed a second, larger bequest of a craft while its disk was full | A second reader | It remembers each bequest by its checksum |
| It dropped inherited pieces for want of room, and went on saying that it had all. Rows stayed off the map although the retired craft had their pieces | Storm 92253, in which a disk keeps 8 pieces | Inherited pieces take no room, for as long as any craft is handing over |
| One card said that a hand-over was complete, and that the heir lacked the fine body which came with it | The doubt below; 10 of 30 seeds | What a craft lacks is reviewed before any change of its card |

In those ten seeds the settled head outran the card, so none lost anything.

## Should a craft's word that it lacks something expire?

No. With a third of the fleet always off, all craft are never heard at once. Nothing could then be given up, and a read that awaits a lost page would wait for ever.
The price is that a craft may get the thing after it has spoken, out of reach, as from an old disk. For a page, old feeds get `unknown` until that craft returns, and are then decided
exactly: a scenario shows that. For a fine body, a mend may use the coarse one, so the counts are exact and the detail that was held back is gone.
`test_a_backup_brings_back_the_fine_body_that_three_lost_disks_had` shows it as an expected failure: a backup that returns at once brings the detail back, and one that returns after a minute does not.

## Two storms that failed once

We ran both on all 83 commits of those hours that changed replication or the simulation. Fourteen of them do not start.

- **179** fails only at 0d5355ec, and is a wait. A booting radio awaited a listed head that a mend had since replaced, and its neighbours could not say so. It caught up within 45 s.
  Since 0c57a323 they say so.
- **84539** fails on none, so it probably ran on a draft. Its message was that of a wait for a page. It is now among the storms of CI.

## The simulation's codec

It ignored the number of batches that a step covers. It now refuses to make a step with a wrong number, and doubles a batch if the reader gives another. A mutant shows that.
This exposed a test of bridges that had been passing its padding in that argument, and so had none. With padding, six seeds took 57 to 110 s, for 45 to 71 s before 0bed1bcf.
