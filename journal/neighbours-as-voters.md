# Neighbours as voters

## The problem

On radios a term's 21 voters were anywhere in the fleet, so each vote went on a card, and every craft carried
it. After a power cut all 300 craft claim their streams at once. And a backlog made voters seem silent, so
writers opened terms to replace them, which deepened it.

## The choice

| Change | Why it is safe |
|---|---|
| No term is opened for voters that seem silent; only when there are twice as many to be had | Any voters are safe. `terms.pml` has terms with four, three and two |
| On radios the voters are the neighbours. One that is off stays a voter | The same |
| A question goes on a card only after 3 s, and a resignation that was asked for after 8 s | A card only carries what could have gone directly |
| Keepers get a term's opening as a step from the version before it. A new keeper also gets the fine body's difference from the coarse one | The step names the version that it follows, and one version has one content. Any misfit gets the whole |

No rule of `terms.pml` changed, so the model did not either.

Neighbours miss a quorum more often: with a quarter off, 5% of the time with 12 of them, against 2% with 21. That
used to cost a stream for ever, which is why the voters were far. [Now it does not.](bounded-streams.md) Direct links keep
far voters, since there a vote costs nobody else anything.

## Results

`benchmarks/air_model.py cut`: 300 craft, a day old, 5 km, 2% loss, one seed each. The older behaviour was patched
into the same code.

| After a power cut | Identical after | Busiest channel | Of that, cards | Long letters |
|---|---|---|---|---|
| Far voters, cards after 0.5 s, whole openings | 45 s | 2,446 kB | 1,029 kB | 54 kB |
| Neighbours, asked directly | 14 s | 716 kB | 29 kB | 35 kB |
| And openings by a step | 14 s | 705 kB | 30 kB | 24 kB |

The step gains little. With all craft moving at 10 m/s for 40 s it gained nothing that could be measured (138 and 136 kbit/s),
since hardly a keeper left its range. The first change was not measured alone.

`python -m wakemap.lab.dst --seed 11 --flights 300 --off-s 80 --craft 25 --neighbours 12`, with 6 power cuts and 11 lost disks,
had 1.0 to 1.4 unabsorbed streams a craft throughout. With far voters and no absorbing it had been 2.1.

## The price

A craft that restarts with a keeper out of its range waits 3 s longer for its old stream.
