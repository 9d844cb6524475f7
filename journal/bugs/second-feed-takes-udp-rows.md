# A dry run took the service's rows

An independent model that tested the clients found it. `udp://127.0.0.1:10110` was not refused beside `udp://:10110`.

**Cause.** The lock was named by the address, and the wildcard had a name of its own.

**Fix.** The wildcard's lock conflicts with every other on its port.

**Test.** `test_a_second_feed_is_known_however_it_spells_the_source` in `tests/sensors/test_no_row_lost.py`.
