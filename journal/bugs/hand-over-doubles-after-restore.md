# After a restore, a retired craft brought back the history that the fleet had left

We suspected it from the code, and two independent models that tested restores showed it on real craft. Every craft is restored but one, which has no copy, and is retired. It later turns up, and hands over other craft's
streams as it kept them. Calls that had been `absent` became `saved`: 850 rows of 700. A refed file counted up to 8,200 rows of 5,000. Beside a partition, a read fell from 1,500 rows to 650.

**Cause.** That history is ignored only once its craft has finished the era. This takes a fresh batch, so an idle craft never does.

**Fix.** A craft's card names those that were retired when it began its era, and heirs take none of its streams from them. An heir that answered the roll call, and has not heard how it ended, may still take one.
So while any card shows such an answer, the craft calls nothing from before the era `absent`.

An era also begins where nothing was abandoned, and the retired craft may then have a batch's last copy. So:

- Only a craft that goes on from a copy of a sound disk leaves anybody out. After a lost disk it takes all, and finishes no era until they are shut out.
- Its copy may be old while the others were only moved. So a stream that two of those left out may have saved is taken, until the era is finished. With two of them, that awaits their shutting out.
- If nobody knows any round, the era begins 32 eras up, above what the retired ones have finished.

## What failed

Our first rule was to take nothing from below the era's round. A third model broke it five ways within half an hour:

| Case | Counted | Cause |
|---|---|---|
| A lost disk, a stream that only two retired keepers knew, and the other folders moved | 100 of 600 | Only a stream that the heir knew could be an exception |
| A lost disk in a fleet of three, whose other two were replaced | 100 of 600 | Added craft answer as if in doubt, so an era began |
| A second era from the same copies | 5,600 of 3,600 | Both have the same round |
| The stream's craft was retired later | 600 of 550 | A retired craft's streams were always taken |
| Its other keepers were retired later | 600 of 550 | The exception went by today's roster |

The first two were new losses where the craft was idle. The others had shown before the rule too.

Our second rule left out the retired for any craft whose era was unfinished. A fourth model lost 500 rows of 700 with it: a lost disk took an old era for its own. It also doubled the copies' rows
through two retired craft that came one after the other, and through an heir with an empty disk, which now first hears who is left out.

**What we would choose now.** A craft cannot tell a move from a restore, and every rule here guesses. The administrator knows. So take every hand-over, finish no era while one may come, and have the manual
retire a restore's missing craft with `--stolen`. That needs none of these rules, but a plain `retire` would then double refed rows.

| Other option | Why not |
|---|---|
| `pending` until the era is finished | Built first. Idle craft's feeds never ended, in about one storm of five with `--moves`, and refed files still doubled |
| `unknown` after 30 s | `feed` takes that for "not lost" |
| Give the era's terms higher epochs | It does nothing for a stream that no copy has |
| Finish the era without a batch | A token names only counts, so it would not cover what was absorbed. An empty batch would be counted |

**Cost.** After a restore, old feeds wait for one more exchange of cards, if a retired craft has yet to hand over. With two such craft, each craft keeps its old streams until they are shut out.
So does a craft with an empty disk, for one such craft.

## Open

- A craft that was added after the copies, and was only off, is not awaited, and is no copy. It brings that history by gossip, before a card could tell it. With the file `restored` it is tried as a copy.
- A retired craft's own batches always count, as do the exceptions above. So a file that another ledger has fed again doubles by those: 5,800 rows of 5,000. `--stolen` drops them.
- A craft that had no copy, and began on an empty folder, takes back what the retired one kept for it, although it may have called that `absent`. If that history had more eras, it erases the batches since.
- 32 eras are too few in a fleet that has begun from nothing before, or has had sixteen restores. A hand-over would then erase the batches since.

**Tests.** Most of `tests/replication/test_eras.py`. One for each open case is expected to fail.
