# A forgotten discard took good rows after a second bad disk

An independent model that tested discards found it. Craft were restored from before a discard, and saved 1,000 good rows. The disk was then copied, or lost. When gossip brought the discard back, all 1,000 went to `other`.

**Cause.** Only the disk that had saved the rows knew that their boots were later, and it emptied that list whenever it found itself copied.

**Fix.** Each boot notes the restore that came before it, and a copy keeps the list. A disk that lacks a boot knows it by its round, in a head that is still of the old generation, and fetches its pieces from the keepers.
After ten minutes it puts back those that it has, since the rest may be on no disk. A disk that the command itself called takes on no such boot, since a history from before a restore may have higher rounds.

I added a second bad disk to the simulation first, and 8 of its 30 seeds failed. With the copy mended, 5 of 150 did, and with the fetching 2 of 120. Those two had other causes:

- A block of guests that spanned two boots kept its old generation, and a mend used it in place of the rewritten pieces. Such blocks are now added up again.
- An image heard an earlier `--late` discard as news, and kept that moment although a confirmed discard had followed. The two commands' own dates now decide.

Then 1 of 200 failed. In seed 140 an image hears of an earlier discard late, which takes a row before the later one returns. That is [all until it hears](../late-discards.md#all-until-it-hears), and stays open.

**Cost.** The list of boots takes up to 11 kB, for 3.

**Tests.** `tests/replication/test_discards.py`, and the two in `tests/admin/test_returning_discards.py` that were expected failures.
