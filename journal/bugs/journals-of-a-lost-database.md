# A database beyond mending took its sound journals along

It was left over from [the mending of ledgers](../mending-a-ledger.md). If that befell all three copies, the batches since the checkpoints were lost, though `ledger.damaged.recent` had them.

**Cause.** Only the database says which of the journals' commits count.

**Fix.** The boot still takes the disk for lost. But it keeps every head that a journal has whole, with the saves that followed, and every piece and page. A head is never withdrawn, so an outdated one does no harm.
The checkpoint or the database must still name the craft, since a journal does not. An independent model then showed that an empty or missing database must count as damage too.

**Left.** For up to 32 saves after a transaction, a head's whole is only in the database. So are older pieces and pages.

**Test.** `tests/node/test_salvage.py`.
