# Pipes lost rows, and exited 0

An independent model that tested the feeders found these. Each time the feeder trusted something that it held in memory, or a likeness, over what was on its disk.

| How it showed | Cause | Fix |
|---|---|---|
| Of a piped table without ids, 82 rows of 1,201 were saved, and the stop deleted the rest | Only the live decoder told the feeder of new text, and it refuses such tables | A recording is fed whenever its spool has new lines, and is deleted only if the spool shows all of them as saved |
| A pipe whose backlog had to wait for its craft saved 9 rows of 41, and reported none waiting | A backlog that waits leaves the tally | At its end, a pipe's feeder counts the rows in its source's backlogs on disk, and the bytes of its spools that are not decoded |
| A restarted `tail` lost 28,000 of 40,000 reports after any retirement | It passed over any spool's bytes, but decoded the rest only of a spool with the same addresses | The new text goes on in the old spool, so the two are one step |
| After a retirement, a named pipe's feeder had no header, and took rows that it could not read | The same addresses | A named pipe's spool belongs to its path |
| 500 of a new log's 600 reports were passed over | Both logs had 4 kB of one status line, which passed for proof | [A text is placed by a row, and all its bytes are compared](../one-record-for-each-text.md) |
| After a start on a full disk, 625 rows were set aside without their header | Spools were ordered by their files' times, and a failed append changed one | Each has a number |

**Tests.** `tests/feeder/test_texts.py`.
