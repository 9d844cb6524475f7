# Of two gates that were saved apart, one vanished

It was a known limit of 0.9.0, and an independent model that used the map page met it. Two operators each added a gate, in a partition or at one instant. Both were told that it was saved, and one gate was then gone everywhere.

**Cause.** All places were one label.

**Fix.** Each place is [a value of its own](../a-value-for-each-name.md). A reply that is edited and posted back spares what was added since it was read. A craft that reaches too few others refuses the change, and the page says so.

**Test.** `tests/places/test_places.py`, `tests/map/test_past.py`.
