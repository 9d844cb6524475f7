# An odd id gave 500

An independent model that tested the server found it. A lone surrogate, or a number over 64 bits in MessagePack, failed a forecast or a match.

**Cause.** The id could not be encoded in the reply.

**Fix.** Each id is encoded once on entry, and a 400 names its row. That costs a few milliseconds for 10,000 rows.

**Test.** `questions/test_odd_ids.py`.
