# A craft of 0.6.0 logged a traceback for a newer frame (K75)

An independent model saw it during an upgrade. Release 0.6.0 takes a first byte of 64 to 127 for its own frame, and cuts that many bytes less 64 from the end. A short packet is then empty, which raises `IndexError`.

**Fix.** Packets now begin with a byte under 64, at no cost in airtime. That limits a fleet to 16,384 ids over its life, and `add` says so. It was checked against 0.6.0's code, and not beside a running craft.

**Test.** `test_a_frame_takes_27_bytes_and_nothing_else_is_sent`.
