# A slow pipe doubles or averages what another feed has

Independent models that tested `feed` found the second and third. The first was on the project's own list.

| How it showed | Cause | Test, in `tests/feeder/test_pipes_again.py` |
|---|---|---|
| A pipe beside the same file counted twice | Neither had a receipt yet | `test_rows_that_two_feeders_have_at_once_count_once` |
| A pipe of another ledger's file counted twice | It never asked the fleet | `test_a_slow_pipe_of_another_ledgers_rows_counts_once` |
| A pipe and a file of other vessels read 10 for 20 | Only a common row made them one sensor | `test_recordings_add_up_unless_they_are_two_receivers_of_the_same_vessels` |

[Receipts of pipes](../receipts-of-pipes.md) has the fixes and their costs.
