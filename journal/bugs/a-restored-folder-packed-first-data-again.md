# A restored folder packed a craft's first data again

Found by an independent model that tested the operator's tools. The folder's backup was made while a spare was not yet packed. The spare then served, lost its card, and was packed from the restored folder. It answered reads with none of its 1,000 saved rows.

**Cause.** First data says that its craft has saved nothing, and `pack` trusted it in a folder that was known to be a copy.

**Fix.** When a folder finds that it is a copy, it records whose first data it has, and `pack` marks that as restored. Asking the fleet whether the craft has run would not do, since all who knew may be off.

**Cost.** A craft that is packed from a copy answers no read until every craft has been up, also if the folder was only moved to another disk. To spare a new fleet that, a copy with all first data in it is trusted if no craft answers its first command.
That leaves a gap: a backup from before any packing, whose first command after the restore is a `pack` or a `move` with no craft in reach. It has the same files as a new fleet that was copied.

**Test.** `tests/admin/test_copied_folders.py`.
