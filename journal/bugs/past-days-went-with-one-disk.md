# Past days went with one disk

Independent models that read release 0.9.0 and tested its stations found these. The first two were known.

| How it showed | Cause | Fix |
|---|---|---|
| After a lost disk, three days had 0 passages for 24 | A tally lay only on its own craft's disk | A save carries the draft, and a sealed tally goes to the keepers |
| A retirement did the same | A hand-over had no tallies | They are pieces, which it has |
| One bad block took 29 days of 30 | The whole file was set aside | They lie on the shelf, which salvages rows, and lost ones are fetched |
| A second copy took three days along | Stations knew one address for each craft | Its keepers have them |
| A station counted none of a day, or never fetched a later batch | A full disk's draft had a batch that was not saved | A craft serves the draft of the last head that it counts |
| After a reboot, a station had 159 of a day's 400 batches | The craft served its tally in the middle of the replay | It serves the saved draft until the replay has reached that |
| A fault of the recorder dropped the open day | It had no other copy | The saved draft is sealed |
| With a scan at midnight exactly, a tally was not sealed for eight days | Its rows were of the new day, and its watch was not | Both decide |

**Tests.** `tests/replication/test_tallies.py`, `tests/history/test_drafts.py`, `test_real_stations.py`, `tests/released/test_rolling_upgrade.py` and every storm. [The design](../saving-the-tally.md) has the costs.
