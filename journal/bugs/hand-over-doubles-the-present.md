# Vessels that another craft took over counted twice for 75 s

An independent model that tested the feed found it: 74 to 88 for 44.6, when the craft that counted shared AIS went deaf. 0.5.0 had it too.

| Cause | Fix |
|---|---|
| A stream may seem two batches behind, and a file had made its mean batch minutes long | The size of its latest batches counts too |
| A watcher had to have sailed half of a piece, and a young stream's gossip has few cells | The share that is needed grows over its first ten minutes |
| With those mended, the old pulse faded before the new one was sent: 16 for 50 | A pulse goes out at once if a stream's vessels change by 40% |

**Left.** Up to 80% too many for half a minute. The finder's case, run once more, read 74 to 81 for 25 s, after a right reading. That was not traced, and [a test now bounds it](../counts-that-stay-wrong.md#old-entries-that-call-a-bug-open).

**Test.** `tests/model/test_hand_overs.py`.
