# A craft that had missed 32,768 frames stayed deaf

An independent model that tested the radios found it. A datagram carries 16 bits of its counter, and a reader guesses the rest. One that could not open a frame asked for the key, got it
with the right counter, and ignored it, since it was the key that it held.

Now it takes the counter if that is ahead, and never goes back, so no replay opens. Pairwise sessions had the same fault, and a knock found them sound. They are now renewed after 30,000 datagrams,
which costs a handshake each half minute on a link that carries a sensor's backlog.

The tests are the two `..._has_missed_any_number_of_...` in `tests/node/test_sessions.py`.
