# One footprint, two tails, and a kilometre of known water

**Problem.** The shares and parts had two footprints of seven constants each, and four tails of five.
And without a coastline, 147 km² over a kilometre from any report of the New York week had answers.

## What each constant bought

Each was removed in turn, on stored bodies. *Nats* is the mean log density of unseen vessels, in three
splits of the New York week and two of its thin hour.

| Removed | Nats |
|---|---|
| The manoeuvring tail; the widest | +0.006; -0.003 |
| The slow tail | -0.032 |
| Vessel time added for a cell's size; the tails' dependence on speed | +0.008; +0.002 |
| The narrower core; the fading of slopes; novelty | -0.029; -0.033; -0.023 |
| The second footprint | -0.040 |

The two footprints differed in one thing that mattered: the sharp one was drawn out only where a cell had
no slope at all, which means one or two rows. So one footprint does, if its onward blur shrinks with the passes.

That failed a test of shares. A Student's t is peaked, so a busy lane's cells no longer blended, and its density
rippled along it. The log density hardly showed this. Drawing each cell out by its *own* length mends it, and
leaves a cell of one row sharp.

| | 0.3.0 | Now |
|---|---|---|
| Nats of 33 worlds | -2.296 | -2.285 |
| Their RMSE, with the new fields and a longer reach for lone tracks | 0.216 | 0.193 |
| The week at 30, 12 and 300 craft | -4.03, -4.33, -3.74 | -4.04, -4.34, -3.77 |
| The hour | -4.46, -4.50 | -4.40, -4.34 |
| Parts a point in the week, at 30 and 300 craft | 31, 48 | 25, 39 |

That looked like a loss of 0.01 to 0.03 in the week. But five other splits (301 to 305), through the whole
system, had lost 0.02 at 30 craft and 0.07 at 300. Half as much drawing out, and a blur that grows with the
*square* of a pattern's breadth, took that to 0.006 and 0.047; two of those splits were in view by then.
That is the price of half the constants and a narrower margin. The widest tail was once needed in Virginia Beach. One
wide tail remains, but that harbour was not run again.

## Known water

| A lone track's margin | km² answered beyond 1 km | Unanswered rows: the week | Young worlds of 20 craft in 40 km |
|---|---|---|---|
| 1,600 m | 147 | 0.0 to 0.4% | 0.2 to 5% |
| 800 m | 0, but 0.2 in the hour | 0.1 to 2.0% | 8 to 18% |
| **700 m, but 1,600 while the map is young** | 0 | 0.2 to 2.5% | 0.2 to 5% |

[Earlier](shares-and-known-water.md#land) a lone track beside a shore looked just like one in open water. What
tells them apart is time: after two minutes a gap is chance, and after an hour it is not. A pattern's breadth
does not: the Upper Bay's is 0.47, and a young sparse field's may be 0. The price is that a new fleet answers on land for its first quarter of an hour.
