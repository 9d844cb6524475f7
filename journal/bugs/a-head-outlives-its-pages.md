# A disk kept a head, but not the pages that explain it (K2)

The storms found it: 90567, 203382 and four more. After all other disks were put back from older backups, that head's batches were never counted, and its craft refused reads for good.
In storm 203316, with no bad disk, a craft that had fallen behind differed from its neighbour for the same reason.

**Cause.** A craft that is no ward deleted pages by a count.

**Fix.** It [moves them to a shelf](../a-shelf-for-old-pages.md), which costs room on the disk. Since 0.9.0 a craft takes [no head without its pages](../no-head-without-its-pages.md).

**Tests.** `test_the_only_disk_with_a_late_head_explains_it_to_a_fleet_of_old_backups` and `test_whoever_passes_a_head_on_has_its_pages` in `tests/replication/test_pages.py`, and `tests/node/test_shelf.py`.
