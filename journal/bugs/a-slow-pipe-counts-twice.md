# A slow pipe counts again each time that it is fed

The manual stated it as a limit. A download that paused was a live source, with no record of its rows, and so was `tail -n +1 -f` at each restart.

**It is open.** The fix below was taken back, and is [a patch](../patches/claims-of-pipes.patch). An independent model that tested it lost rows in two ways, which is worse.
Two live pipes that heard the same AIS saved 422 of 902 reports: one claimed a row and left it to the owner of that water, which skipped it as claimed.
And after a restore, a file whose rows a pipe had given sent none of its 2,000. A claim must be made when a row is sent, and be held against the fleet by its batch's token.

**The fix that was tried.** A backlog claims the fingerprints of its pipe's rows, in a database that all of a ledger's pipes share. It skips those of another backlog, or of a file. A file skips those of any pipe, and does not state their hours again.

| Option | Why not |
|---|---|
| Wait for a pipe of old rows to end, and feed it as a file | A replay at 20 times its speed would show nothing for hours, and `tail -f` never ends |
| Have a replay state a file's source, so that craft refuse it | An interrupted download could never be completed |
| Keep the claims in the files' ledger | A file's feeder has that to itself, and a paused one would hold up a live one |

**Cost.** 8 bytes for each row of a pipe, and about 80 for each second with rows, kept for 30 days. A pipe's rows wait for up to three more syncs. It was not timed.

**Left.** A pipe has no keys, so rows that it dates otherwise than before count again. Pipes are not held against other ledgers' files. Two ledgers that feed one file at once, or across a partition, still count it twice.

**Test.** `test_a_growing_recording_counts_once_by_slow_pipes_and_as_a_file`, in `tests/feeder/test_pipes.py`, is expected to fail.
