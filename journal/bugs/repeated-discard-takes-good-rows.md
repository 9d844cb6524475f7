# A discard that was repeated after a restore later took good rows

Found by an independent model that tested backups and restores. The folder and the running craft were restored from before a discard, so it was given again. A spare that had been off then brought the first one, and all good rows since left the map.

**Cause.** [Two discards of one generation made a third](two-folders-discard-one-craft.md), since nothing told which was later.

**Fix.** Discards [now have dates](../dating-a-discard.md). If the craft has confirmed the later one, that stands alone. This costs nothing.

**Left.** If the restore undid two discards of one craft, and one is repeated, the spare's generation is the higher, and takes the good rows.
Generations that follow the clock would mend that. They were not built, since a discard from a machine with a slow clock would then be ignored.

**Test.** `test_one_that_is_repeated_after_a_restore_is_not_repeated_again_by_a_spare`, in `tests/admin/test_discarding.py`.
