# Chained boots

## The problem, and how we knew

Release 0.6.0 mended every scripted loss of 0.5.0, and its README still listed six kinds. Each fix had added a rule (terms, voters,
eras, trials, lives, fences), and each rule had a gap. `replication/saving/` had grown to 3,900 lines. Two things caused all of it:

- **A boot resumed a stream.** So it had to learn how the last boot ended, from voters and keepers that could be off, retired or restored.
- **A greater number erased a history.** A later epoch, round or era replaced what it had never seen.

Both served one reply, `absent`, and no protocol can give that safely. A disk shows batch 6. Either 7 was never sent, or the disk is an
image and 7 is saved elsewhere, and the two look the same.

## What was tried first

| Option | Result |
|---|---|
| Take the safe side of every open choice in the old design | Closed 7 of 14 failing tests, and broke 14 to 41 of 313 passing ones for each strong rule, mostly by waiting. Two small variations still lost batches: 11 saved and 10 counted, and 5 saved and 2 counted |
| Start each boot from an empty sum | Right, but 1.7 to 3.2 times the gossip bytes, since a young learner changes fast |
| Keep old heads as archives, without pieces | Cannot mend a fork. Two heads share their past, and sums cannot be parted |
| Chained boots, as an abstract model | 17,000 storms with any number of bad disks, and three exhaustive searches, found no loss |
| The same with a *circle* of 12 craft, to shorten a lost disk's wait | Dropped: a drone could not save among strangers |

The model left out the encoding and fetching of links, settling, `finished`, migration and timing. Those are the decisions below.

## The design

The rules are in [docs/replication.md](../docs/replication.md#the-rules-of-saving). In short: each boot has a new random name and goes on from the sum on its disk;
a head says which calls it holds; a head is dropped only for one that contains it; and heads that have parted are added up again from pieces.

### A boot is a stream, and a craft has one slot

A boot's name is the old stream key: craft, round and 24 random bits. So tokens, `version` and `finished` keep their formats, and a stored stream is simply an
early boot. Two boots of one round share a name once in 16 million times, and only a bad disk or a second copy makes two of one round.

Gossip needs a total order under each key, and a new key would cost every craft a whole summary. So the greatest head of a craft always has one key, and the
boot is its epoch. The link is one step of about 16 bytes, since every reader already holds the head that it closes. A head that the greatest does not
contain moves to the key of its own name, and spreads from there. Spreading did not change at all.

One save has a coarse step for each batch and a single fine difference. A step for a whole save would have been smaller, but landmarks, logs and wants all count in batches.

### Links cannot be strictly bounded

A craft that returns after a year holds a head of 6,000 boots ago. To drop it, somebody must know that this very name and count went into the present head.
Each boot adds fresh random bits, so whatever answers that for any old head grows with the boots. We looked for a way round:

| Idea | Why not |
|---|---|
| A watermark: all rounds below this are contained | That is the rule that lost batches |
| A watermark that every craft has confirmed | One craft that is gone stops it, and an image undoes a confirmation |
| A digest of the chain at every 32nd boot | The fork may lie in the boots after the last digest |
| Take a head older than the window on trust | An old image that saves on an island looks exactly like that |
| All links in the head, or in a register that all hold | 30 MB a year for 300 craft, which every new craft would pull over the radio |

So a head carries its last 17 to 48 links, and older ones are sealed into pages that are named by their hash. Whoever follows a craft computes its pages, so
none crosses the air in service. All keep a craft's last 16 pages (a month). The craft and about eight others keep 512 (over two years), at about 22 bytes a boot.
Past that, an old head stays on its disk and is not counted. A head that cannot be compared yet waits aside.

Our first version let reads go on after 30 s without the pages. A read could then go backwards, if the head that was set aside was a true fork. Now the craft refuses, and says whose links it lacks.

### `finished` is the writer's word

A link sets `before` to its own round, but only if its writer has no sign of another history: its disk is not in doubt, and it knows one head. A disk in doubt
lists its sealed links in `version` too, up to 512: our first version finished them as it sealed them, which one boot with 600 feeds could reach. It
also skips 1,024 rounds once, so that its new boots lie above any `before` that it has not heard of. `finished` is then early only after a rollback that leaves nothing to tell.

### A keeper needs to know nothing

There are no terms, so keepers are whoever answers now. A keeper holds a head, a piece, and who else had them. That made three features fall out of one rule,
"whoever holds an unpublished head finishes its save":

- **Relaying.** A craft with one neighbour sets a flag, and that neighbour finishes the save at once instead of after a timeout.
- **Hand-over.** An heir is a keeper that got its head from a retired craft.
- **A retired craft's calls in doubt.** The design is safe with any number of copies, so any craft folds them as a second copy would.

Relaying showed an old fault. A keeper that heard "published" put the head into its replica at once. If that was a few steps behind, as after a heal, it leapt, and had no steps to pass on:
every craft beyond it then needed the whole head. In a deep tree of narrow links one heal took 65 s. Our first guess was the wholes sent to third keepers, but throttling those gave 71 s. Now such a keeper
gives gossip 5 s to bring the steps. That heal then took 26 s, the worst of seven 46 s, and gossip's bytes fell to a third. Sending each keeper one long message at a time, whatever its stream, brought the worst to 31 s.
Only then did the throttle pay: a keeper that is not needed gets a long message every 30 s at most. The worst heals of three hard seeds went from 31, 31 and 44 s to 19, 24 and 34.

The model sent all unsaved pieces along with each save. Here a writer just folds nothing while its disk has an unpublished head. That costs one round trip after a crash.

### The last head of each boot is kept as a piece

The model fell back on "pieces alone", from the first boot on. With a cap on pieces that fails in any old fleet, and it is needed after one image and one
partition: a keeper mends with the first 3 batches of a boot that has gone on to 7. Neither head can then be the start. So at first a mend saved the heads
that it added as pieces. A storm without any bad disk showed that this was too little: a head with a guest could not be the start, since the guest was in another boot's own piece,
and that other boot had begun from nothing. What both cases need is an earlier head. The three disks of a boot's last save have it anyway, so they now keep it, at no cost on the air.

A mend waits for fine bodies, or the detail that gossip held back would be lost. But a backup of a running fleet can hold a coarse head whose fine body is on no disk,
which the scenarios of restores found. So the coarse body is taken once all craft have been heard for 20 s, or after an hour.

### Sensors that stay on an old feed

The model answered `pending` to every call on an earlier boot's feed. A sensor that only retries would then wait a second for each batch, for ever. So only the first gets that reply.
We tried to let the later ones join the boot's own piece, and could not: a feed that is sent again after a restore overlaps its first history anywhere, and an exact count of rows needs
each call's own. They are kept as runs, at about two bytes a call.

Each guest's piece then pushed an older one off the disks. An independent test on real craft showed that after 17 minutes of such a sensor, one image left half of all rows in `other` for good.
So guests that follow each other are also added up in aligned blocks of 8, 64 and so on, and those that a block holds go first. A running sum for each run was the other choice, but a mender
could not have known its name. A feed's first 32 guests stay single, since another history may hold those.

### Pieces on radios

A boot's piece is a young learner, whose fine body changes by about 100 bytes a batch. Sent to the keepers so, it took the busiest channel of 300 modelled craft from 71 to 92 kbit/s
(saves from 5 to 28). On radios keepers now get it coarse. The origin writes the fine one to its own disk, and as a rule it is the origin that mends. On direct links the fine one costs too little to matter.

### Format 5

Each stored stream becomes a head under its old key, epoch and count, so craft that migrate apart agree without talking. Among those heads alone the old order and the old
watermark hold, since a tail of an earlier term may have been told `absent` and sent again.
