# After a restore, a retired craft brought back the history that the fleet had left

We suspected it from the code, and two independent models that tested restores showed it on real craft. Every craft is restored but one, which has no copy, and is retired. It later turns up, and hands over other craft's
streams as it kept them. Calls that had been `absent` became `saved`: 850 rows of 700. A refed file counted up to 8,200 rows of 5,000. Beside a partition, a read fell from 1,500 rows to 650.

**Cause.** That history is ignored only once its craft has finished the era. This takes a fresh batch, so an idle craft never does.

**Fix.** A craft's card names those that were retired when it began its era, and heirs take none of its streams from them. An heir that answered the roll call, and has not heard how it ended, may still take one.
So while any card shows such an answer, the craft calls nothing from before the era `absent`.

An era also begins where nothing was abandoned, as when folders are moved. So a stream that those craft may have saved by themselves is taken, and with two of them the era is not finished until they are shut out.
And an era leaves nobody out if that craft's disk was empty, and no other had any of its streams. If nobody knows any round, it begins 32 eras up, above what the retired ones have finished.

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

| Other option | Why not |
|---|---|
| `pending` until the era is finished | Built first. Idle craft's feeds never ended, in about one storm of five with `--moves`, and refed files still doubled |
| `unknown` after 30 s | `feed` takes that for "not lost" |
| Give the era's terms higher epochs | It does nothing for a stream that no copy has |
| Finish the era without a batch | A token names only counts, so it would not cover what was absorbed. An empty batch would be counted |

**Cost.** After a restore, old feeds wait for one more exchange of cards, if a retired craft has yet to hand over. With two such craft, each craft keeps its old streams until they are shut out.
A craft with an empty disk, and no stream in any copy, keeps its old feeds `pending` until then.

## Open

- A craft that was added after the copies, and was only off, is not awaited, and is no copy. It brings that history by gossip, before a card could tell it. With the file `restored` it is tried as a copy.
- A retired craft's own batches always count, as do the exceptions above. So a file that another ledger has fed again doubles by those: 5,800 rows of 5,000. `--stolen` drops them.
- 32 eras are too few in a fleet that has begun from nothing before, or has had sixteen restores. A hand-over would then erase the batches since.

**Tests.** Most of `tests/replication/test_eras.py`. One for each open case is expected to fail.
