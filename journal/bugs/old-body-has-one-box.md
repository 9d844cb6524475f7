# After an upgrade from 0.6.0, a file's hours thinned a lane in other water

An independent model that tested upgrades found it. Craft had taken an old file of two hours, and ten minutes of their own sensors elsewhere. Lanes of 20 read 1.6 after the upgrade.

**Cause.** `migrate/format3.py` gave all of a body's hours one box, around all its rows.

**Fix.** Each time between outages gets the box of the pieces that lived then. Near boxes are one, as for a live caller, and a body with one water is read as before.
That alone made the present of the file's lane 1,855 for 30, since its pulse had faded by watched time, and its watch now fades by date. So the pulses are restated too. The same run now gives 20.0 and 29.9.
Moored vessels are in no piece, so smaller boxes would have let a file's moored rows count again. `filed_in` therefore still uses the common box.

**Left.** A stream that 0.7.0 has already carried on keeps its one box. So does one that left a water and came back, since a piece has only a first and a last date.

**Tests.** `tests/model/test_migration.py`, the two that use `moved`. Release 0.6.0's learner made their body.
