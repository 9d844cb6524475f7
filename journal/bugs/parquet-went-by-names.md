# Parquet went by names

**Found by** an independent model that tried outside formats.

**Symptom.** The system of Parquet's own geometry type was ignored, so rows in ED50 lay 140 m off. Ids as floats of 32 bits passed unless their column said `mmsi`, and UUIDs were dropped. `ais.parquet.gz`, and times in a zone that the system lacked, were called damaged.

**Cause.** The reader went by GeoParquet's metadata alone, by the names of files and columns, and by the system's zones.

**Fix.** Every stated system goes to pyproj. A file that begins as Parquet is not unpacked. Ids are judged by their values, UUIDs become text, and times are written in UTC. A folder is called a folder. Rows that 0.9.0 misread in these ways differ now, so such a file counts anew if it is fed again.

**Test.** `readers/test_other_forms.py`.
