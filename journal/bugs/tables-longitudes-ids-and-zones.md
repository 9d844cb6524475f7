# Longitudes past 180, rounded ids and named zones were misread

An independent model that tested exports and spreadsheets found it. Longitudes from 180 to 181 lost 679 of 1,170 rows. MMSIs saved as `3.16E+08` gave 5.0 vessels for 9.7. Times whose offset was in the column's name, or in another column, were saved seven hours early.

**Cause.** Only longitudes over 181 were wrapped, any whole number was an exact id, and only the time's cells were searched for a zone.

**Fix.** Only 181 itself is no longitude. A table is refused if most ids lack digits; a few may be exact, since R writes 316000000 that way. A table that names a zone which its times lack is refused. Applying the zone would be a new format, and a column of offsets does not say whether the times are local.

**Test.** `readers/test_table_guesses.py`.
