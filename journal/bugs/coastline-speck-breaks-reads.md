# One rock in a coastline broke every read

An independent model that tested the answers gave `up` a coastline with a rock of 3 m, rounded to four decimals. Every velocity,
flow and export then gave 500, at every craft. With land at the antipode, as a world file has, all water was ashore.

`node/land.py` trusted each ring to be a valid polygon near the area. GEOS refuses to cut a ring without area into segments. On the
area's azimuthal plane the antipode is the outer circle, so land there becomes a ring around everything. A shore that crosses itself
lost its overlap, by the even-odd rule.

Each polygon is now made valid by GEOS's `structure` method, which keeps overlaps and drops what has no area. It is then clipped, in
degrees, to 200 km around the area, on both sides of the date line. This is done on reading, so fleets that already have such a file
are mended too; refusing it in `init` would have left them broken. It needs Shapely 2.1.

The PNG export had the same mistake: it moved each vertex to within 180 degrees of the area, so a continent that crosses the antipode
was drawn as bands across the picture. A ring now moves as a whole. The first fix also joined the ends of every edge by the short way, and
so lost land with an edge from 180° W to 180° E, as an independent model that tested it found. That is now done only beside the date line.

The tests are `tests/node/test_land.py` and `tests/export/test_png.py`.
