# Slow readers of grids filled a craft

An independent model that tested the core found it. 300 slow readers of `/v1/density` all got 200, and the craft grew from 90 to 504 MB.

**Cause.** A reply that is made in one piece was handed to the connection after its turn had ended, and counted nowhere. Lines, lists and the coastline did the same. Up to 64 grids were also made side by side.

**Fix.** `api/whole.py` sends any such reply of over 64 KiB in parts, under the rules of other large answers, with 24 MiB for each call. Two grids are made at a time. 300 callers that take nothing now add 20 MB.

**Cost.** Beyond that room, a caller gets 429 until a slow one has ended or fallen behind.

**Test.** `node/test_reads_at_their_limits.py`. It also asks every read at its limit, in three periods, of a craft whose memory is capped at 150 MB over its idle size.
