# A station never fetched some days again

Two independent models found it, one by reading the code and one by testing the stations. A station whose `history.db` was lost during a fetch had 0 passages on four days of five, also after a restart. On radios, a call during a craft's boot left a day with 159 of 400 batches for good.
A station also fetched from only one of two copies of a craft. And 70 boots after a full disk, it admitted a draft with an unsaved batch, and so never missed the craft's next one.

**Cause.** What a station had was recorded twice: in its tallies, and in a cursor or a count for each craft. Each fault made the two disagree.

**Fix.** [A station names the positions that it lacks](../what-a-station-lacks.md#asking-by-positions), to their craft and then to anyone. It checks every tally against the lists of boots, however old.
A tester of that change found that a page could end between two tallies of a fork that end at one position. A page now has all that end there.

**Tests.** `tests/history/test_lacks.py`, `test_archive.py`, `test_relay.py` and `test_storms.py`, whose stations now get only what they name.
