# A gzip body was saved unchecked

A review of the design found it. A body without its trailer was saved, even with a corrupted value, and a body of two members got 400.
One call of `decompress` stops at the first member, and does not complain of a stream that has not ended. Each member must now reach its checksum.
There may be 256, since each copies the rest of the body. `tests/node/test_odd_requests.py` tests it, and also that aiohttp's own limits on headers give 431, not 400.
