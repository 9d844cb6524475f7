# Exported files tripped their readers

An independent model that tested exports found it. NetCDF's longitudes ran below -180 at the date line, and it did not say whose each velocity was. polars took twelve columns of the CSV for text. A full disk gave a traceback, and a file that was called written had 0 bytes after a power cut.

**Cause.** Longitudes were unwrapped around the centre. The CSV began with thousands of empty rows. netCDF4 raises RuntimeError with no cause, and nothing was synced.

**Fix.** Such longitudes go on past 180. `heaviest_pattern` is new. The first full row leads the CSV. NetCDF is made in the temporary folder and then copied, which gives the true error at the cost of one copy. The file and its folder are synced.

**Test.** `export/test_files.py`, and `export/test_water.py` for the first row.
