# After a restore, a retired craft brought back the history that the fleet had left

We suspected it from the code, and two independent models that tested restores showed it on real craft. Every craft is restored but one, which has no copy, and is retired. It later turns up, and hands over other craft's
streams as it kept them. Calls that had been `absent` became `saved`: 850 rows of 700. A refed file counted up to 8,200 rows of 5,000. Beside a partition, a read fell from 1,500 rows to 650.

**Cause.** That history is ignored only once its craft has finished the era. This takes a fresh batch, so an idle craft never does.

**Fix.** A card names its craft's era, and an heir takes nothing from before it. A barred stream is the exception: where folders were only moved, the retired keepers may have its last copy.
An heir that answered the roll call, and has not heard how it ended, may still take something. So while any card shows such an answer, the craft calls nothing from before the era `absent`.

| Option | Why not |
|---|---|
| `pending` until the era is finished | Built first. Idle craft's feeds never ended, in one storm of five with `--moves`, and refed files still doubled |
| `unknown` after 30 s | `feed` takes that for "not lost" |
| Give the era's terms higher epochs | It does nothing for a stream that no copy has |
| Finish the era without a batch | A token names only counts, so it would not cover what was absorbed. An empty batch would be counted |

**Cost.** After a restore, old feeds wait for one more exchange of cards, if a retired craft has yet to hand over.

**Open.** A craft that was added after the copies, and was only off, is not awaited, and is no copy. It brings that history by gossip. No craft knows that it exists, so none can wait for it, and it has spread its summaries before
a card could tell it. With the file `restored` it is tried as a copy. An heir that has not heard of the era may likewise show such batches until it does.
A retired craft's own batches always count, so a file that another ledger has fed again doubles by those: 5,800 rows of 5,000. Where folders were only moved they are its last copies, so `--stolen` must say to drop them.

**Tests.** Those with `retired_keeper` in `tests/replication/test_eras.py`. The one with an added craft is expected to fail.
