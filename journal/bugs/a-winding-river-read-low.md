# Gates across a winding river read low

An independent model that tested the clients found it. In a river of 60 m with bends of 300 m, gates from bank to bank read a median of 8.4 for 12, and 25 of 70 margins held.

**Cause.** A cell's sample is straight, and so is a draw's minute of sailing. A third of the crossings fell on land.

**Fix.** A gate that ends on a bank goes on inland for 150 m, or halfway to the next water. In zones and grids, draws on land give their weight to those abreast of them.
That alone would not mend gates, whose draws start afloat. A slice that is nearly all ashore stays, since the coastline then lacks a canal. The median is now 11.4, all 70 margins hold, and the river as a zone has 8.7 for 8.8.

**Left.** Without the user's coastline the banks are not known, and such gates still read low. Bending the sample by the cell's own field might mend that, and was not tried.

**Cost.** With a coastline, 32 draws of each cell are tested against it, and all of those that reach it. That was not timed.

**Test.** `questions/test_uneven_water.py`, which has the case without a coastline as an expected failure.
