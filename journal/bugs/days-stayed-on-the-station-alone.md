# After the upgrade, some days stayed on the station's disk alone

An independent model that tested this release's past days found it. A craft got a new card under 0.9.0, the fleet was upgraded, and the station then lost its disk, and three days with it.

**Cause.** At the upgrade each craft deposits its own tallies. Nobody deposited those of a craft that had lost them, or was retired.

**Fix.** Once the roster has format 9, a station asks each craft for the labels of its tallies from before, and deposits those that the craft lacks. It deposits all of a retired craft's. `history.deposited` lists the craft that are done.
Depositing everything would have needed no asking, but would have sent 434 MB for a year of 300 craft.

**Left.** It asks only on a direct link, since a year's labels are about 180 kB for each craft. Asking a retired station for its days was tried first, and failed: a station is shut out as soon as it is retired.

**Test.** `tests/released/test_stations_first.py`.
