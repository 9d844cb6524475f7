# An export mixed versions of the map

An independent model that tested the exports noted that a grid is read 10,000 points at a time, each from the newest map. A lane that is
learned meanwhile is in half of the file, and NetCDF's names and dates came from yet another read. The default CSV of a real 4 km area
also took 1.1 GB, since every point's `parts` were kept as Python objects, though no file has them.

| Option | Why not |
|---|---|
| Read again until all digests are equal | Never ends on a fleet that is fed each second |
| One call for the whole grid | 250,000 points take far longer than a client's 5 s, and the craft would hold over 100 MB of answers |
| **The craft holds the map** | Chosen |

`?hold=new` holds the map of an answer, and `?hold=DIGEST` reads it again. Equal digests mean equal answers, so any craft whose current
map has that digest can serve it too. Otherwise it is 410, and the export begins again. A held map serves only its own token, so no read
goes back behind a token. The export reads 2,000 points at a time, and drops `parts` from each page.

The cost is up to two more maps in a craft's memory, for 30 s after an export. A third export at one craft waits for its turn.
The tests are `tests/export/test_one_version.py`.
