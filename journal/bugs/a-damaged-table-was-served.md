# A station served a damaged table, and one bad block took all its days

Two independent models found these. One flipped bit in `history.days/` made a whole day read 402 for 139, and one in a brief gave 500 for ever. A bad block in `history.db` set the whole file aside, with 29 days of 30.
A third found that a backup left out a damaged tally in silence, while the day's table went on answering.

**Cause.** Only a tally's own bytes had a hash, and nothing read them again once their table was made.

**Fix.** [Tables and briefs have checksums](../what-a-station-lacks.md#the-cache), and are made again. A damaged file is written anew by the shelf's salvage, which now lives in `damage.py`. Tallies are read again at each start, each day and before a backup.
Sharing the salvage showed that it lost the first sound row after each bad block, since it sought the last bad one. That is mended for the shelf too.

**Left.** If the bad block is the file's first or the table's root, SQLite reads no row. All tallies are then fetched again, and the file is kept as `history.damaged`.

**Tests.** `tests/history/test_table_files.py`, `test_archive.py`, and `test_a_backup_has_a_day_whose_tally_was_damaged_behind_its_table` in `test_real_stations.py`.
