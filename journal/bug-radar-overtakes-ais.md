# A radar's rows overtook their vessel's AIS

An independent model that tested the clients found it. 20 vessels read 69.

**Cause.** Reports waited for a verdict, and targets of the same track did not.

**Fix.** A target waits behind its vessel's earlier reports: 10 to 33 s at any craft but the first.

**Test.** `test_a_radars_row_does_not_overtake_its_vessels_report` in `tests/sensors/test_no_row_lost.py`.
