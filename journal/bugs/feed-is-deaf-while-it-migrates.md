# A feed read nothing while it moved an old backlog

The model that wrote the migration measured it: 28 s for 400,000 rows, in which a UDP source overflows its buffer.

**Cause.** The move ran on the loop that reads the source.

**Fix.** It runs in a thread, into a backlog of its own, which the feed then inherits.

**Test.** `test_a_feed_goes_on_reading_while_it_moves_an_old_backlog`.
