# A batch that survives only on a card (open)

Of the fresh storms 90000 to 91999, on the replication code of commit 395db5d1, one failed. In 90567, after 44 bad disks, at least eight batches of a
retired craft are never counted, although a disk that returned had their rows.

At 62 s the craft that were left went back to old disks, and from then on none had a head with batch 393. Two seconds later, two of them logged its rows all the same,
inside a register that was no head of theirs, and dropped them again within three. That fits a card which shows a piece to a mender: cards are stored whole, also by craft whose
disks lack the head. We did not decode that register, so this is not confirmed.

No read can count a piece without its head. **Fix, not tried:** store cards without the pieces that they show, or only together with the heads. A card's version must still have one content.
