# Layers that both xarray and GDAL can tell apart

**Problem.** `pattern` was a coordinate of strings, which xarray selects by. GDAL gave every band the empty name, and
QGIS 3.44, which names a mesh's groups after bands, showed only the last layer as "by pattern".

| Option | Result |
|---|---|
| A numeric coordinate | Breaks `.sel(pattern=ID)`, which 0.3.0 documents. Not built |
| A variable for each pattern | Nine variables become hundreds. Not built |
| **A coordinate of characters** | xarray decodes it to the same index. GDAL sees no coordinate, and numbers the bands |

Each layer is now a group of its own in QGIS: 225 for the New York week. A band's name can hold only a number, so the
attributes `pattern_1`, `pattern_2`, ... give the ids, and GDAL shows them with each band. QGIS pairs "eastward" with
"northward" into arrows, so the variances say "east" and "north". The system is pyproj's description of EPSG:4326.
