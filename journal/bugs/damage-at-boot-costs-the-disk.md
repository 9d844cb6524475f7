# A little damage at a boot cost the whole disk

An independent model that tested failing disks found it. One bad byte in each of three databases lost every batch.

**Cause.** The seal covers all records at once, and each commit builds on the ones before.

**Fix.** [A twin and a parity](../mending-a-ledger.md).

**Tests.** `node/test_store.py`: `test_damage_is_mended_or_gives_a_lost_disk_and_never_a_wrong_record` and `test_a_journal_and_its_twin_make_up_for_each_other`.
The older tests of damage now remove the twin or the parity, so that they still reach a ledger that cannot be mended.
