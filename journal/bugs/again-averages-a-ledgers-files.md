# Two AIS files that are fed again after a discard give half their vessels

An independent model that tested the operator's tools read 25.9 for 52.7.

**Cause.** `--again` made a file a new sensor whenever any other file of its hours was on the map, and sensors are averaged.

**Fix.** A ledger's AIS is always one sensor. A row that is on the map already stands for no time, as one between a vessel's saved rows does.
A new sensor only for files that share rows was rejected: any later file would be halved where the two overlap.

**Cost.** `--again` also reads the pipes' receipts.

**Test.** `test_ais_that_is_fed_again_stands_for_no_more_time`.
