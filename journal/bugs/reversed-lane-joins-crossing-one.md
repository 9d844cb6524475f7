# Two lanes that crossed were one pattern

An independent model that tested the answers found it. The answer was 5.7 m/s off. Sensor noise counted as disorder. It is now measured for slow reports too, and established pieces on one water are never blurred. See [Lanes that cross](../crossing-lanes.md).

**Test.** `tests/model/test_crossings.py`.
