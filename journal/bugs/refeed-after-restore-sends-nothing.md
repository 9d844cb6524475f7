# After a restore, a file that the fleet had lost was "saved earlier"

An independent model that tested backups found it. Exit 0, with none of 2,000 rows counted.

**Cause.** The feed's ledger outlived the rows.

**First fix.** The craft's marks go back with their rows. A ledger notes which of its runs' ends most craft took, and refuses the file if they now know neither that nor a later version.
A second model broke it at once: an interrupted run, and one of 0.5.0, have no end.

**Fix.** Before it trusts its ledger, a run repeats each craft's last saved call, without rows. On real craft that is `saved`, or after a restore `absent`, which is a proof. It goes back until one is not,
and sends those batches again. The first fix stays, for calls that are too old to tell and for rows that another ledger sent. It costs a call to each craft.

Two more models then broke that, with exit 0 and up to 80% of the rows missing:

| How it showed | Cause | Fix |
|---|---|---|
| A craft was off or retired, or not among those given | `pending` and `unknown` were taken for saved. One `absent` switched the first fix off, and the run's mark then called all rows saved for good | At any sign of a restore, every call must be decided. Else the file is refused, and the ledger stays as it was |
| A craft had stood in for another | It went back by the order of planning, and stopped early | It goes back by each feed's numbers, in every feed of a run |
| A part of the file was fed again first (a third model) | That run was saved, so the lost one before it was never asked | It also asks each run whose end the craft do not show |
| Two files that overlap were fed again in the other order; or a ledger had only been told that the file was saved | A note that others have saved some rows has no call to repeat | The notes of a run that the craft know nothing of are dropped. Deleting all doubled what another ledger had fed over 32 versions before |

The signs are an `absent`, a run that no craft has a mark of, and an unfinished run with two calls in a row that another craft has not heard of. Without a sign, `pending` is trusted, since that is what all say
of the last batch of a craft that is off. So that one batch can go unnoticed, if the run was cut short and no other craft lost any. A ledger that has seen an `absent` no longer believes its own earlier marks, which a newer copy may have kept.

**Tests.** `test_batches_that_a_restore_took_are_sent_again` and those after it.
