# Forecasts ignored true north

An independent model that tested the clients found it. At 70° N, 95 km from the centre, course 000 was forecast as 002.3, or 503 m sideways in 20 minutes.

**Cause.** Velocities are to the true east and north, and were added to x and y. Gates did the same.

**Fix.** Particles still sail in the true frame. Their places are turned into the plane, by one angle for each vessel, to look up cells and for the answer. Gates turn their cells' velocities.
The error is now under a metre. Most simulated worlds take y for north, so their forecasts turn by up to a quarter of a degree.

**Test.** `questions/test_uneven_water.py`.
