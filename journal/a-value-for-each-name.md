# A value for each name and each place

## The problem

In 0.9.0 all places were one label of the roster, and an operator's change was a part of the roster that the asked craft signed. It was confirmed from one disk.
Three functions merged such parts: `rivals.join`, `rivals.opened` and the folder's `catching_up.merge`. Independent models that tested the tools and the stations lost confirmed names and places in five ways, and once left the craft disagreeing for good.
Every change also sent all labels to every craft, and a returning craft got its radio's key only behind them.

## The design

**Each label is a last-writer-wins register:** a count of changes, and a text or a removal. `labels.join` is the only merge, at craft and in the folder.
The labels are one more part of the roster's register. So gossip, the ledger, backups, the hand-over and the folder's catching up carry them as they did.

| Question | Chosen | Rejected |
|---|---|---|
| Where they live | In the roster's register, with steps that have only what changed | A register for each label: 150 more keys in every version vector and listing, and a fourth kind in every spread. A protocol of their own: a second anti-entropy, which is how the past went wrong |
| The register's version | The sum of the labels' weights. A weight is the count, then whether it has a text, then 23 bits of hash. The join keeps the heavier, so the sum rises with every join and also names the content | A sum of checksums, as in 0.9.0, which fell when one part replaced two |
| Signatures | None. Labels are taken from serving members, from retired ones that hand over, and from calls that the authority signs. Every other way strips them | A signer for each value, as the review proposed. A craft must take a shut-out signer's value from a serving craft, or the two never agree. So no check of the signer could refuse anything. By the review's sizes, 50 places would take 17 kB for 4.6 |
| Three disks | The craft asks neighbours whether their disks have its version. After a second, the question goes on through them, for up to three hops | Sending the change to keepers. A file of places would cross the radio twice, and block that keeper's long saves |
| A late copy of a call | `if_edits`, a compare-and-set on the counts, which the client and the commands send | An id for each call, which every craft would have to remember |

A call asks twice. It first has three disks level with its craft, and changes nothing if that fails. Stations are not counted among the three disks. For a command, the folder is one of them.

### Places

- **A file** is compared with what the craft holds, and only the places that differ get a new value.
- **Two programs that read, add and post at one craft** would still undo each other. So the reply has `seen`, which a program that edits the reply sends back without knowing. What has changed since then is spared. A reply that comes back unedited is a restore, and replaces all.
  `seen` holds for five minutes at the craft that gave it, and never hides an operator's own post. So two programs that share a key count as one, unless they add a number of their own, as the page and the Python client do.
- **The key** is a hash of the name without capitals. Two such names are one place, as one file always required.
- **A join may pass 50 places or 600 points.** Dropping any would lose a confirmed one. A file may then have as many as the fleet has, and no more.
- **The order** is one more label, which is written only when the order would otherwise be wrong. A position in each place would have made an insertion rewrite all that follow.
- **A removed label** keeps its key and its count for good, in about 11 bytes. Every command sends all labels, so a fleet takes at most 20,000.
  With whole names as keys and no bound, a tester's 8,750 removed places made `keys --revoke` fail with 413.

### The upgrade

A craft of 0.9.0 computes the roster's version from its content. One that ranked it otherwise would be sent it for ever, and on a radio would never catch up. So until the roster names format 9, this release joins, ranks and confirms as 0.9.0 does, faults included, but for the folder's.
That code stays in `rivals.py` until format 10, so the source has grown by about 750 lines, where it was to shrink.

From format 9, an old label with the count n becomes a value with 2n + 1. `wakemap upgrade` gives 2n + 2, so what the fleet showed beats a rival that had lost, and yields to a change from a craft that had not yet heard.
The old label of all places stays as it is, under the places that have changed since. Splitting it would have let an old disk bring back a place that a later file had removed.

A trial had six real craft of 0.9.0, and upgraded three and then all. Names and gates were added and removed at both releases, and both releases' commands ran.
`upgrade` then ran in a partition, both sides made changes, and one craft was restored from a backup of 0.9.0. Every craft had exactly the expected names and places at each of eleven checks.

## What it costs

Twelve simulated radios lie in a line, each in range of three on either side, with real signatures. The fleet has 50 places of twelve points. The bytes are those of all frames in 20 s, less those of 20 idle seconds, for three seeds.

| Change | 0.9.0, kB | Now, kB | 0.9.0, seconds to agree | Now |
|---|---|---|---|---|
| One name | 40 to 46 | 1.0 to 1.7 | 2.2 to 2.4 | 0.4 to 0.5 |
| One place | 44 to 58 | 2.5 to 3.7 | 2.1 to 2.7 | 0.3 to 0.4 |
| A new key | 18 to 22 | 2.3 to 3.2 | 1.7 to 2.1 | 0.2 |
| All 50 places | 22 to 29 | **44 to 49** | 1.7 to 1.8 | 0.7 to 0.8 |
| Nothing | 83 to 87 | **88 to 90** | | |

- A long step is passed on unasked, where a whole was offered first. That is why a whole file costs twice as much.
- The version is a large number among small ones in a listing. Among 300 craft, the first of five blocks takes 510 to 920 bytes, for 340 to 730. A column of its own would save both outliers, but changes the frames.
- A call took one `fsync`. Each of its two questions now takes 0.3 to 0.9 s on those radios. A whole call takes 0.74 s among six real craft on direct links, on a busy machine. It gets 503 after about 3.5 s.
- **A craft that reaches fewer than two others takes no name.** Two of the testers' scripts relied on that, and were adapted.
- A hand-over now always sends the roster, which an heir used to skip.
- After a retirement among 300, twelve drones in turn each saved and answered in 5 to 7 s. In 0.9.0 the tenth took 63 to 68.

Of 300 fresh storms, which confirmed 3,606 names, none lost one or left two craft apart. Two failed other checks, of a tally and of the time to save.

## Wrong guesses

- I took the hand-over to carry the roster. The first storm lost a name that three craft had confirmed, while they were cut off and retired together. An heir that knew of the retirement skipped that item.
- At first each call began its question anew, so a round trip of over 3.5 s could never confirm. A repeat now changes no count, and goes on from the answers so far.
- A cut-off craft first took a change, and only then failed to confirm it. An independent model that tested this design showed that such failed changes beat a later confirmed one after the heal. It also got a 200 for a change that lost to an older one as the link returned.
  Asking before the change ended both. A clock in the count would have too, but a late copy at a stale craft would then be the latest, and the version has no room for dates.
- `seen` first held for ever, and against its own sender. The same model showed that a saved reply, or one that was posted twice, no longer replaced the places.
- A bundle first held its labels as plain JSON. One flipped bit there would have spread to the whole fleet. They now have zlib's checksum.

## What is left

- Counts order only changes that know of each other. A place that is drawn on a cut-off side gives way if the other side has meanwhile drawn and removed one of that name.
- A member with altered code can give a label so great a count that the version has no room to rise. Labels then spread only with a new roster. An offset in the signed roster would mend that.
- A session gives up a change that it has read after a minute, with a warning, since no craft can tell whether it was confirmed.

**Tests.** `tests/replication/test_labels.py`, `tests/admin/test_labels.py`, `tests/places/test_places.py`, and `lab/dst/operators.py` in every storm.
