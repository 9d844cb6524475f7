# False returns were offered as traffic

The docs of 0.5.0 listed it. Unconfirmed rows are only known to be false once a sensor has confirmed a vessel, since some sensors give no tracks at all. But a flow among such rows soon opens a piece. So a reader now ignores the strays of a stream that has 200 of them, and under a tenth of its traffic in pieces. Vessels that wander at random and form no tracks are ignored too: their rows are the same.

**Test.** `tests/model/test_patterns.py`, `test_a_sensor_without_ids_that_has_seen_no_vessel_gives_no_traffic`.
