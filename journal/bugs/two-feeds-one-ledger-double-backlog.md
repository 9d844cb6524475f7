# One feed sent two feeds' backlogs

An independent model that tested the clients found it. 802 for 401.

**Cause.** The craft said `send` to both copies in one call.

**Fix.** The second copy waits, and is then left.

**Test.** `test_a_report_that_one_feed_holds_twice_is_sent_once` in `tests/node/test_sharing.py`.
