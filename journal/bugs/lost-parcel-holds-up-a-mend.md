# A lost long message held up another stream's save

In storm 83 a mend was sent to no keeper for over 5 s, and fresh batches were refused behind it.

**Cause.** A keeper gets one long message at a time. The last one, of another stream, had been lost in a partition, and counted as under way until its parcel expired.

**Fix.** A save that has had to try again takes a parcel that stands still for lost, whichever stream that is of.

**Test.** `test_a_long_message_that_was_lost_holds_up_no_save_of_another_stream` in `tests/replication/test_keepers.py`.
