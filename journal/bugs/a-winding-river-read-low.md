# Gates across a winding river read low

An independent model that tested the clients found it. In a river of 60 m with bends of 300 m, gates from bank to bank read a median of 8.4 for 12, and 25 of 70 margins held.

**Cause.** A cell's sample is straight, and so is a draw's minute of sailing. A third of the crossings fell on land.

**Fix.** A gate that ends on a bank goes on inland for 150 m, or halfway to the next water. In zones and grids, draws on land give their weight to those abreast of them.
That alone would not mend gates, whose draws start afloat. A slice that is nearly all ashore stays, since the coastline then lacks a canal. The median is now 11.4, all 70 margins hold, and the river as a zone has 8.7 for 8.8.

**Without a coastline** it is mended in part. A cell's moments show how its course turns along it. The sample is bowed by that, and a draw holds the bend for 100 m. The figures are medians of 20 gates, for 11 an hour.

| | Bends of 290 m | Of 180 m | Of 460 m | New York's gates: error; bias |
|---|---|---|---|---|
| Straight | 8.0 | 6.4 | 9.9 | 8.7%; -5.8% |
| A bowed sample | 8.3 | 7.0 | 10.3 | 9.1%; -5.8% |
| **And the bend held for 100 m** | 8.9 | 7.3 | 10.4 | 8.8%; -6.1% |
| Held on an exact arc, which may turn away from the gate | 9.2 | 7.7 | 10.6 | 9.9%; -7.3% |
| The same, and sailing only a quarter of a radian | 9.2 | 8.7 | 10.7 | Not run |

The first river as a zone went from 0.88 of its vessels to 0.92.

**Left.** Most of that river's cells are 1,024 m wide, and even a fine body rounds their places to 16 or 32 m, which is half its breadth. Splitting narrow cells is the next thing to try, and would cost radio bytes.

**Cost.** With a coastline, 32 draws of each cell are tested against it, and all of those that reach it. That was not timed.

**Test.** `questions/test_uneven_water.py`, which has the case without a coastline as an expected failure.
