# Damage in a backlog's log loses all that was heard later

It was left over from the fix for damaged backlogs. SQLite takes a bad frame for the end of its log, which holds up to 8 MB.

**Fix.** `feeder/wal.py` checks each frame by itself, and applies all that are sound, if the mark shows a sync behind the hole. A page may then be out of date.
So the mark also lists the batches and spans that were unsettled at the last sync, and any other is given up. The first try lost everything to damage in the first frame, which has the label. The mark now has that too.

A bit and a sector were spoilt at each 512 bytes of a log with 90 unsent rows. Of the 950 cases, about 850 lost none, and none brought a sent row back. But for the label, the worst lost 10.

**Cost.** Each sync reads the unsettled batches and spans once more. It was not timed. A second log would have doubled the wear of the card.

**Test.** `test_damage_in_a_killed_feeds_log_costs_only_the_rows_near_it`.
