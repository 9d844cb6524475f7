# Clients change ids and masked values, and miss a finished stream

Independent models that tested the clients found these.

- **A list of 64-bit ids** became floats in numpy if it had some on each side of 2^63, and half of the vessels became one. Such a list is now kept as it is.
- **`AsyncSensor` sent what lay under a mask.** It now sends nulls, which the craft refuses.
- **`watch` never announced a stream that had left `version`.** An event's `finished` has only a sum, so the client could not. The craft now finds the last batch of each stream that the caller names.
  A watch of all streams asks by name about those that it has announced, once an event shows them finished. That costs one short connection for each reboot.
  It still misses a stream that both began and finished while it was not connected.

**Tests.** `tests/client/test_exact_values.py` and `tests/client/test_finished_streams.py`.
