# A stream that was never offered again

The [new simulation](../spreading-on-any-links.md) found it, in two of its first 40 seeds: a craft at the end of one slow link lacked a whole stream for good.

A craft that has been sent a stream, and still lacks it with its next pull, is taken to have absorbed it. But a pull may be repeated, and get two replies. If the stream appeared between them, and
the asker took the first, it counted as sent. Now only what was in every reply counts, and only for 10 s. An absorbed stream may thus cross a link once more.

The test is `test_a_summary_that_only_the_repeat_of_a_pull_brought_is_sent_again` in `tests/replication/test_tangles.py`.
