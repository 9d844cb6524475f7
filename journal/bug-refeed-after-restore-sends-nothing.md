# After a restore, a file that the fleet had lost was "saved earlier"

An independent model that tested backups found it. Exit 0, with none of 2,000 rows counted.

**Cause.** The feed's ledger outlived the rows.

**First fix.** The craft's marks go back with their rows. A ledger notes which of its runs' ends most craft took, and refuses the file if they now know neither that nor a later version.
A second model broke it at once: an interrupted run, and one of 0.5.0, have no end.

**Fix.** Before it trusts its ledger, a run repeats each craft's last saved call, without rows. On real craft that is `saved`, or after a restore `absent`, which is a proof. It goes back until one is not,
and sends those batches again. The first fix stays, for calls that are too old to tell and for rows that another ledger sent. It costs a call to each craft.

**Tests.** `test_batches_that_a_restore_took_are_sent_again`, `test_a_restore_that_only_the_marks_show_refuses_the_file`.
