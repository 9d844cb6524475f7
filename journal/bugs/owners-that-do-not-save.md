# Feeds dropped AIS reports for owners that did not save them

An independent model that tested the feeder found four ways. Each ended with exit 0, and with rows listed as "in water that another feed owns".

| How it showed | Cause | Fix |
|---|---|---|
| An owner's feeder was dead while files were fed. Its neighbour saved 0 of 704 | An owner ran while its *craft's* count of batches rose | An owner vouches only up to the end of its own last watch, which the body already held |
| An owner no longer heard one lane. Its neighbour saved 0 of 741, and the lane's density fell to 3.4, for 40 | A square's grade changed only with a report from it | A square is only assumed again once its last vessel is overdue, or has been gone for 100 s |
| Last year's AIS came down a pipe beside a live feeder: 0 of 7,200 | A replay was shared out like live rows | A recording leaves nothing to an owner |
| The reverse: 0 of 528 live reports | A replay owned water | A recording owns none |

A fifth was found while mending these. A feed that was told to stop trusted any owner of the last 15 s, so stopping two in turn lost what came between.
It now waits up to 3 s for the owner's next batch, and sends the rest. It takes that batch for the owner's only if its craft has no other source.

[The design](../vouching-by-watches.md) has what was tried, what it costs, and what is left.

**Tests.** `tests/feeder/test_owners.py`, and `test_the_reports_of_a_lane_that_its_owner_no_longer_hears_are_sent` in `test_ownership.py`.
