# Hand-overs started again for ever

A storm of 0.9.0 had shown this, and nobody had traced it. Tallies made hand-overs longer, and three of 230 storms then stalled.

**Cause.** An heir remembers how far each retired craft has got, for a bounded number of them, and forgot the oldest. With more of them at once than places, each was forgotten before its next datagram, and started again. The storms have four places, and a real craft 64.

**Fix.** One that has been heard in the last 2 s keeps its place, and a newcomer waits. A retired craft also leaves out the tallies that three serving craft have, since a year of them would take a radio hours.

**Test.** `test_more_retired_craft_than_an_heir_has_places_for_all_hand_over` in `tests/replication/test_tallies.py`.
