# A file that was fed again counted twice beside a newer disk of 0.6.0

An independent model that tested the operator's tools restored three craft from backups of 0.6.0, upgraded them, and fed a file again. A newer disk then turned up, on which that round was finished
and the feed forgotten. 21,814 rows counted as 29,014, and the two heads were never mended.

`union` believed the backup's link, by which the calls were new. Such a link now counts only if the finished rounds have exactly the batches that it knows of. Otherwise the forgotten feed is taken to hold every call,
as everywhere else. Nothing can tell whether it really held one that was first saved after the restore. A mend now also adds a guest that counts, although one of its parts has forgotten the feed.

`test_a_call_that_is_fed_again_counts_once_beside_a_disk_that_has_forgotten_its_feed` in `tests/replication/test_migrate.py` shows it.
