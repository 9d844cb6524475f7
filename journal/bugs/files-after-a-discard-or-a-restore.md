# A ledger relied on watches that the fleet no longer had

An independent model that tested the operator's tools found the first three, and one that tested the feeder the last.

| How it showed | Cause | Fix |
|---|---|---|
| A wrong file was discarded, and fed again mended: 51,698 vessels for 60 | The ledger took those hours as stated, and the discard had taken their watch | The craft says which of those batches were discarded, and their hours are stated anew |
| After a restore, another file of a lost file's hours multiplied the vessels | The same, with the watch lost in the restore | Lost batches are also repeated for a file whose hours they stated |
| After a restore, a log's discarded rows came back on the map | A repeated call is learned under the present generation | A discarded batch is repeated with rows that are only counted |
| After a restore with one craft of five off, a file sent nothing | `/v1/covered` waited for the roll call, as a read does | It answers once only craft that are off are awaited |

A lead of the same tester was mended too: lost batches were repeated though another ledger had since fed their rows. They now refuse the file, as fresh rows do.

Each run now notes how often each craft had been discarded. For a batch of 0.7.0, which has no such note, the craft looks whether its hours are still watched.

**Cost.** Each run of a file asks one more question. In the last case, another ledger's file that only the absent craft knows of is not refused, as in a partition.

**Left.** A mended file's rows that have the same vessel, time and place as discarded ones are not sent without `--again`. Otherwise a growing log would bring its bad rows back.

**Tests.** `test_a_file_that_is_mended_after_a_discard_states_its_hours_anew` in `tests/feeder/test_coverage.py`, and the last four of `test_restores.py`.
