# Saying what was not watched

**The problem.** 0.6.0 gave `density: 0.0` for water that nobody had looked at, and the map said that it "expects no moving
traffic here now". A lane that was last seen an hour ago looked like one that was in sight. With craft that move, most water is in
one of those two states. The model now knows, for any point, how long it was watched and when last. This entry is about how that
reaches a user.

## The API

`watched_s` and `last_watched` go with every velocity. `density` stays 0 where nothing was watched, because programs add it up. The
Python client's `densities` have NaN there instead, since a mean over an array should not count water that nobody saw.

The map needs about 10,000 places every few seconds. Three ways were considered.

| Way | Why, or why not |
|---|---|
| `POST /v1/velocity` | It solves every pattern's field, and a harbour's answer is tens of megabytes |
| A lighter `POST` with the points | The request alone is 130 kB, on links where the page already measures its own reads |
| **`GET /v1/density` with a box and a number of cells** | The request is a line. The picture and the GeoJSON layer use it too |

## What is stale

An age by the wall clock makes all water stale after a file is replayed, and the shading then says nothing. So the map and the
exports call water stale if it was last watched five minutes before *the newest watch anywhere*. The age that is printed is still
the true one. A fleet that is silent as a whole has its own notice.

Five minutes is the present's shorter memory. It is a choice, and was not tried on operators.

## The exports

- **CSV** had a row for each candidate, so empty water and unwatched water were both absent. It now has every point. That breaks a
  program that takes each row for a candidate, and makes a 40 km grid 3 MB at least. A second file was the alternative, but the map
  downloads one, and a table without its blanks is the fault that was to be mended.
- **GeoJSON** has the water as a layer of its own. Polygons among the flow lines would stop `ogr2ogr` from making a shapefile, and
  GDAL does not show foreign members.
- **NetCDF** got a scalar `time` and a numeric fill value, for GRIB tools. CDO 2.1.1 ignored the time as a scalar coordinate, and as
  a dimension that the fields do not use. Giving the fields that dimension would change their shape for every reader. So the manual
  has the command, with `settaxis`.
- The grid stopped at the area's edge, though answers go on. It now grows by whole steps, so that two saved grids can still be subtracted.

## The map

Unwatched water is hatched in the other direction than a lost craft's sector, and stale water is dotted. The first picture had two
faults: the band of plain water that is drawn under each line hid the density, and the picture's tint for stale water looked like land.

A craft's sector is the box around all its rows. For a roamer that is the whole area, and with a third of the fleet at its docks the
map would be hatched red throughout. So a craft that moves has no sector drawn. Hatching only the water that a lost craft was the last
to see was considered, but other craft leave water at the same moment, and the body does not say whose it was.

## Wrong guess

A fleet that was restored from copies showed "Live" for two minutes, because a recovery advances streams. The first repair compared
each craft's count with that at the boot, and the test still failed. The comparison is now with the first time that the craft was
asked about the fleet, when it is ready by definition.
