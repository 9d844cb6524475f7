# After a restore, a file that the fleet had lost was "saved earlier"

An independent model that tested backups found it. Exit 0, with none of 2,000 rows counted.

**Cause.** The feed's ledger outlived the rows.

**Fix.** The craft's marks go back with their rows. A ledger notes which of its runs' ends the fleet took, and refuses the file if most craft now know neither that nor a later version.
It does not send the rows by itself, since the marks alone may have been lost.

**Test.** `test_rows_that_a_restore_took_from_the_fleet_are_not_called_saved`.
