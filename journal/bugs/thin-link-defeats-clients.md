# The clients gave up on a slow link that worked

An independent model that tested the clients found it. On 64 kbit/s, `send` left 6,000 of 6,400 rows `pending`, and 5,000 points raised `Unavailable`.

**Cause.** The time for a request to go up counted as silence, and `Sensor` sent 32 calls at once.

**Fix.** Silence runs from the last byte that either end took. The kernel takes a whole request at once, so the client asks it how much is unacknowledged. An allowance by size would have been simpler, but would wait long for a dead craft. `Sensor` is paced, so its window takes four round trips to open.

**Test.** `client/test_thin_link.py`.
