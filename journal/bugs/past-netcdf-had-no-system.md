# NetCDF with dates named no coordinate system

**Found by** an independent model that tried outside formats.

**Symptom.** GDAL showed no system for such an export.

**Cause.** Its writer lacked the `crs` variable that the export without dates has.

**Fix.** It has that variable, and each grid names it.

**Test.** `history/test_real_stations.py`, in the test of exports.
