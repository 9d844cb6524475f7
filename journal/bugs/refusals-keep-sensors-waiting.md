# Refusing readers kept sensors waiting

Found by a flood of 1,500 readers of nine kinds at one craft. A sensor on a new connection had its feed after 13 to 20 s.

**Cause.** Half of the loop's time went to projecting the 25,600 points of `/v1/grid.csv` for calls that then got 429. A quarter went to rendering `/metrics`
for each caller, and a tenth to parsing points that were refused too.

**Fix.** Those two reads look for room first. Callers of `/metrics` who ask in one turn of the loop share a rendering. The sensor then waited 2.6 to 4.9 s.
Both runs shared four cores with another busy fleet.

**Tests.** `tests/node/test_floods.py`.

**Cost.** A bad body that finds no room gets 429, and only its retry 400.
