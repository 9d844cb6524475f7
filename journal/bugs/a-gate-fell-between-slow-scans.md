# A gate fell between the spots of slow scans (K23)

An earlier outside check found it. If each ten-minute scan finds vessels at the same spots, a gate read 0 for 36 an hour.

**Cause.** Draws sail for about a minute, and the spots were 100 s apart. One side of the gate then had no traffic, as beside a berth.

**Fix.** Where a pattern's cells cover under 70% of its watched length, they sail three of their mean gaps, up to 300 s and to the time between reports.
The first version took the whole length, and had no such bound. An independent model that tested it found that unwatched water between sensors then passed for gaps, and gates before a berth read 33 for 60. Sailing every cell for its reporting interval would blur gates at the berths and bends of all sparse AIS.
The sweep's table did not change on 48 seeds. New York's gates were not scored again.

**Test.** `independent/test_sparse_files.py`.
