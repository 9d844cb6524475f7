# A system of coordinates in OGC's web form was ignored

Found by an independent model that tried other programs' files. A gate in ED50 was stored 141 m from its place. Also, a place that was asked for in decomposed letters was not found.

**Cause.** A pattern picked out only one spelling of a code, and any other `crs` passed for degrees. Names were composed when they were stored, but not when they were asked for.

**Fix.** Every stated system goes to pyproj, and one that it does not know is refused. One function folds names for both uses.

**Test.** `tests/places/test_places.py`.
