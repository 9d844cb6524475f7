# Files counted twice from an upgraded, a copied or another ledger

Two independent models found these, one that tested the feeder and one that tested upgrades. All ended with exit 0, and none needed a fault.

| How it showed | Cause | Fix |
|---|---|---|
| After an upgrade from 0.6.0, one account fed another's file: 33,700 rows twice | Any old batch within a day made all hours without a source the ledger's own | They are its own only for a row that lies up to ten minutes before one that it sent, in a file that has all its rows of those hours |
| A ledger and its copy took turns: 7,200 rows twice | A source of the ledger's name was passed over | The craft lists such stays, and the ledger must have stated their start, their end and their seconds |
| A file of one scan, from another ledger: 120 rows for 60 | A stay's first and last second did not count, and a scan has only one | Its last second counts |

**What was not chosen.** A copy could take a new name, by its inode. But the original goes on under the old one, which the copy would still take for its own.
Refusing every row outside the hours that the ledger has stated is simpler, but a craft merges old stays across their gaps, so a ledger could no longer fill a gap of its own.

**Cost.** Some right files now need `--as-new`: other vessels of the hours that a ledger fed before 0.7.0, and another account's file that begins in the very second in which one ended.

**Left.** A copy that adds other vessels to hours which both had stated is not noticed, since it states nothing. Nor is one that fills a gap in a stay that was merged of several waters.

**Tests.** `tests/feeder/test_coverage.py`.
