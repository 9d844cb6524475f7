# What the screens show of a wide margin, and of an hour

## The problem

The API gives every count a margin, and names a cause when that margin is wide. The page, the commands and the exports still showed one figure.
A trial of the page as a new user also found twelve wrong answers. In New York it drew the same lines at 06:00, with 1.8 vessels under way, as at 14:00, with 31.

## Ranges

A wide margin replaces its figure, and a narrow one leaves it. The API alone decides which is which, so no two screens can disagree.

| Choice | What else was considered | Why |
|---|---|---|
| The list has vessels | It had each pattern's share of the vessels | A share of doubtful counts has no margin of its own, and would have hidden the doubt |
| One remedy under the list, for the commonest cause | One on each row, or one for each cause | Of New York's 38 patterns, 24 are wide for all time, with two causes. A remedy takes two or three lines of the panel. A row's tooltip has its own, and the commands print each cause once |
| A gate keeps its best guess under the range | The range alone | The patterns below it add up to that figure |
| The sentences are in `replies.py`, and a craft serves them as `static/words.js` | A copy in the page; a field of every reply | A copy drifts, and a field would go to every page every second |
| A grid has the cause's name, and the command prints the remedy | The sentence in each row | New York's CSV has 80,225 rows, and a sentence has about 60 bytes |

We first rounded a range to two digits of its high end. New York's list then read "0.39–1.00" and "0.01–0.92", which filled the column and claimed a precision that such a range lacks. From 0.3 upwards it now has one decimal.
We expected a sensor that states no watch to give ranges everywhere. It does so for all time, but the two lanes of the tests read as figures for the present, whose narrowest margin is already wide.
A count of 0 always has a cause, so the empty side of a one-way gate is a range while the other is a figure. That is why a gate's table can have both a row of margins and one of best guesses.

## An hour's lines

Lines were weighed by `measurements`, which no hour changes. Their width now follows the period's vessels, over the mean of all patterns in the long run, so all hours share one scale.
Width cannot do it alone. It spans only 0.7 to 1.7 times the usual, since a thinner line cannot be seen. So at an hour a route also fades, by its vessels over its own usual number, down to 0.15.
We did not leave resting routes out, because they are still listed and can be picked. Fading by state alone is too little as well: the exported picture first did that, and at 06:00 its busiest routes were as bold as by day, being quiet but not dormant.

A resting ferry's line had a speed of 4.4 m/s, beside its pattern's 9.25. We guessed that its field shrank towards the prior, but on water of its own the speed was right.
The cause is the cap on an answer's speed, which is that of the fastest cell with over 0.05% of the point's traffic. A pattern is offered from 0.01%, and its share is spread over several cells.
On a busy slow ferry's water, none of the resting one's cells counted, and it was held to the slow one's speed: its line read 7.07 for 9.21 in our case. Under 1% of the traffic, a pattern is now capped only by its own fastest piece.
On one fresh seed of 29 kinds of world, with 12 craft for 120 s, that changed one printed score: the RMSE of `birth` went from 1.538 to 1.531 m/s.
A cap from each pattern's own cells would be tidier. It needs one more array of points by cells in every query, and would move every answer near a faster lane, so we did not build it.

## A lost craft's water

A craft's box was around its rows, so one that had seen no vessel had none, and neither had a patrol. `/v1/fleet` now gives `last_water` for a craft that is out of reach or has no rows.
That costs 0.07 to 0.1 ms for each such craft, about as much again as its sector, and nothing for the others.
The first version took a polygon's box from its radius. The test passed, and a screenshot of the demo showed the hatching 2 km deep in the water of living neighbours. It now uses the corners.
A lost patrol is marked only until its water turns stale, after five minutes. A third of a fleet may be off at any time, and their boxes would otherwise cover the chart.

## Smaller faults

- Events took a known id for no news. While the New York week was fed, patterns came back to the list 22 times, and that was the last news of 13 of the 37 at the end. Those would all have stayed reported as gone.
- A vessel's fields showed figures that a drop then replaced. They now start empty, and only an empty field is filled.
- Undo removed the last corner, whatever had been done last. It now restores the points from before the last click or drag.
