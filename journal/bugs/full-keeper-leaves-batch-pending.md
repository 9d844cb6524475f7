# One full disk held up other craft

An independent model that tested disks found four forms. All had one cause: whatever waited for the disk had no other way out.

| Form | Fix |
|---|---|
| A roll call awaited it | An answer promises nothing, so it goes on the card at once |
| `POST /v1/feeds` hung | A feed needs no commit |
| After a restart it seemed unreachable | It shows its card, with the epoch that its disk has, so that a later boot does not doubt that disk |
| A restarted craft's batch stayed `pending` | After 5 s its card shows its resignation and vote as unwritten |

**Cost.** An unwritten promise is forgotten if that craft restarts first. So a claim takes the word of one such craft only,
and not if its own disk is in doubt or a keeper is retired. It then counts as one of the two bad disks. To do harm it takes an
unnoticed image or copy of the origin, a second bad disk, and that restart. Reserving space in the journal would cost no
such margin, but helps with neither a failing nor a hung disk, and needs a second lane of commits.

**Tests.** `tests/replication/test_bad_disks.py`, and `test_a_call_for_a_feed_does_not_wait_for_a_full_disk`.
