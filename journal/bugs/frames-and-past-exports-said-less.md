# Frames and exports of past days said less than the replies

**Found by** two independent models, which tested the clients and the operator's tools.

**Symptom.** `to_frame()` gave a density of 0 where nobody had watched. Exports of past days had wide margins without their cause. A past gate with a leg of 1e-320 m got 500.

**Cause.** `Velocities` read the densities a second time, without the mask. The past's exports had a list of fields of their own. A leg's direction overflowed.

**Fix.** `Velocities` takes its density from `Densities`. The past's exports share the map's flags and advice. A leg under a nanometre is no leg.

**Test.** `client/test_blocking.py`, `history/test_real_stations.py` and `history/test_days.py`.
