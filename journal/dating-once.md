# Date a row once

**Problem.** 0.6.0 kept [a book for each clock](books-of-time.md), and moved the books about as it guessed which clock was right.
That took 1,000 lines. Five of 60 random mixes of faults were still read wrongly, one of them threefold.

**Decision.** A live sensor gives each row's age, and the row is dated by the craft's clock. Nothing is dated again.
[The page of details](details/statistics.md#dates) has the rules.

| Option | Verdict |
|---|---|
| Date whatever lies in the future, or before 2001, at its arrival (the prototype) | A craft whose clock is unset sends a file to 1970, and a simulation that runs fast has its hours pressed into seconds |
| Let sensor, craft and fleet vote | The feed runs on the craft, so the first two are one clock and outvote the truth |
| The median of all streams' times | A fleet that is fed an old file would date its live rows to that year |
| **The craft's clock, unless the live streams outvote it.** A row is ahead only of a clock that the stream or the fleet confirms | Chosen |

A craft needs two looks at its neighbours, so the first batch after a boot with a wrong clock is misdated. One that was an hour behind then had
a first gap of an hour, which passed for a lull, and thinned its lane from 14.4 to 8.6. A stream's first glimpse now shows no lull.

**Pulses.** One sum of w exp(t / τ) is free of order, but a row that is dated a year ahead wipes it out. Fading by watched time survives that,
but is not free of order. So the sums are kept for blocks of five minutes, and a pulse adds those up to the stream's time. That time may then come back
from a wrong leap, and nothing else has to move.

**Wrong guesses.**

- A backlog after an outage also goes on from where the rows leapt. It took the stream's time back, and read 7.9 vessels for 19.8. A time that leaps back to where it was is now kept.
- I left the stays that are dated ahead out of the exposure, but not their rows: 17.6 for 14.6. Both count in the long run.
- A leap of a minute past a confirmed clock was taken for wrong. A simulation at ten times the pace, whose batches are refused for a while, makes those. Its rows were then laid over
  earlier ones, and the oracle of a fault run found 9% too much weight. It now takes 40 minutes.
- A clock was taken to stand after 17 batches with one time. A scan that is sent row by row has those. It now takes one vessel 17 times.

## Callers that give no ages

The first version served them worse than 0.6.0, and its tests hid that by giving them ages. With the old inputs back, 12 of the 60 mixes were misread, for 5.
Each test of a clock now runs three ways: with ages, silent in real time, and silent as a fast replay.

The rule that mends it is that a caller which keeps step with the present, but apart from it, is live. A craft keeps up to eight such *lags*, and a batch takes the one
that brings it nearest to the present. No batch is assigned to a sensor, so there are no runs and no books.

| Step | Mixes misread, of 60 | Of them in real time |
|---|---|---|
| Before | 12 | 2 |
| Lags, and a step back that the same vessels show at once. A trial's first batches are moved once it passes | 9 | 2 |
| A known lag also serves late batches; a trailing second sensor no longer passes for a craft that moves; a lone row that is days off is dated now | 7 | 0 |
| A lead is believed sooner if the fleet confirms the present, or if its rows are few | 5 | 0 |

These seeds guided the rules. No fresh ones were run, so the last figure flatters them.

**One exception to dating once.** The two or three batches of a trial were at first left as history. That put a lane's first sighting an hour early, and its present 8% high after half
an hour. Where they lie apart from all other rows, moving them is one addition to each of four lists, so they are moved.

**Wrong guesses.**

- Craft that went off for the same hours each day lay equally far ahead each morning. That passed for a lag on the third day, and thinned the long run by a sixth. A trial now ends once the present has followed it.
- Half as many rows was not few. A lane of 14 vessels has that by chance, so its fresh rows were laid over their own backlog: 3.6 vessels for 17. It now takes a quarter.
- Three batches that were each about 20 minutes late, over two hours, kept step by chance. Under 40 minutes, a trial's batches must now follow one another.
- A caller that trails had its pulse carried on to the stream's time, even where its own water's watch was not. Twenty minutes behind, it read 384 vessels for 40.
- A glimpse of history that ended under 30 minutes before a stream's first rows was joined to them as watched time. That was the 14% by which a wrong clock thinned other lanes.

## Replays

I first held that replays could not all be mended, and marked 17 cases and five mixes as expected failures. The argument was that an older file must keep its dates, a sensor that is
two hours behind must lose them, and both give the same rows for 20 minutes. That only shows that the guess must be one that can be taken back. Moving a span of dates was already there, and
moving it back is the same operation. No one rule served them all:

| Change | What it mended by itself |
|---|---|
| A backlog at the live pace lasts no longer than its lag. A caller that keeps step for longer is live, and all that it has put ahead moves back | A second sensor an hour ahead; mix 23 |
| A stream whose own time keeps step with the fleet's takes that, and gives it back if the pace breaks | Eight cases of a whole craft on a wrong clock |
| Vessels without ids sail on if they keep their line and speed, and most agree on the step | Three cases |
| A leap of over eight days that the vessels sail across is believed from its second batch | Two cases |
| In real time, a caller that trails adds no watched time before the others began | Two callers five minutes apart, which gave 27 vessels for 46 |
| One that trails and keeps its dates is carried on to the present (below) | Two sensors 120 s apart |
| A station's box stands in for its watch only for patterns that it has never seen | The young map's two cases. Boxes are whole squares, so a neighbour at another hour had halved a cell |
| A far smaller batch does not become the present, and a lag puts no batch ahead of the other caller's | Mixes with a thin second clock, whose present read 10 to 20% low |
| A window of rows closes only when later rows come | Four mixes of 150, in which two sensors in different water passed for one that moves |
| Earlier rows do not join later ones across a lull | A stream whose time had come back had watched up to its wrong future, and all its lanes slept |

| Silent mixes that are misread | 0.6.0 | Before | Now |
|---|---|---|---|
| Seeds 0 to 59, which are tests | 5 | 5 | 0 |
| 180 to 329, which guided these rules | 12 | 25 | 8, part of the way |
| 60 to 179, fresh then. They guided the last changes | 5 | | 14, before those |
| **420 to 569, fresh** | 12 | | **3** |

One of the three had right clocks. Files of equal length, in the order 1, 4, 3, look exactly like a clock that leapt ahead and came back, so files no longer take the time back. Most of what is left has three
faults or more, or a relief during a fault. A stream that ends while its clock is ahead stays so (407).

Three more rules were tried, and none was kept:

| Rule | Known mixes that it mends |
|---|---|
| A first row takes the mean gap of the last hundred rows, since a late batch inflates that of one batch | 302, but not 221 |
| Vessels with ids sail on across a delay of up to 40 minutes, if they keep their velocity | None. If an eighth of them suffice, 81, but not 70 |
| A new lag also moves its caller's later batches, which came ahead of the backlog that showed it | 70 and 81 |

Of the first 70 seeds from 114000 that have a clock's step beside a backlog or late batches, six are misread. With the first and third rules, the same six are.

**A late caller on the same lane** had no test, and was plainly worse than in 0.6.0. Half of a lane's vessels came ten minutes late, and the present read 16.6 for 25.9. Dating such a caller
now is right until it catches up, and then doubles its last minutes. So it keeps its dates, and its own faded sums are carried on to the stream's time: 25.9.

**Wrong guesses.**

- Of two streams, I let the one with fewer rows yield. A relief has few, and took the clock of a thin neighbour. So did a craft that came back on duty, since that is a leap too.
- I first gave a lag to any trailing caller whose rows precede all others, and to any that led for longer than its lead. At each relief, a delayed sensor looks like both. Five of 120 fresh mixes failed so.
- Taking the fleet's time after 20 s was right, but brought an extra review, so a young map differed in the third digit. It now takes five minutes, which is also safer.
- Believing vessels that sail across any leap ahead would serve most of these at once. But a whole fleet that skips a night would then keep its old time for good, each craft being confirmed by the rest.

## What no craft can tell apart

A craft's answer depends only on its batches, when they arrive, and its neighbours' bodies. In each pair these are equal, so any rule gets one of the two wrong.

| Either | Or | Why they are equal | Taken for |
|---|---|---|---|
| A live sensor whose clock is d behind | A recording from d ago, at the same pace | Record the second's traffic, and let it sail again d later before the first | The sensor, while the pace lasts |
| Of two replayed streams, A is d ahead | B is d behind, and it all happened d later | A replay's arrival says nothing of when its rows were measured | The one that leapt, or is slighter, is wrong. Counts are right both ways |
| A lone replayed sensor, set back by d while it was off | An older file | No vessel is seen on both sides of the break, and there is no pace to keep | The file |
| A second sensor that is d ahead | Fresh rows beside a backlog of d | Until d has passed, both are two series of batches that are d apart | The backlog until then, if d is under two hours |
| A caller that is d late | One whose clock is d behind | Each row arrives d after its `t` | Late, if d is small. The present is right both ways |

## Eight more rules, and a rate that hardly moved

Twenty-six misread mixes were known. Each rule was run by itself on the mixes that it was meant for.

| Rule | Mixes that it mends |
|---|---|
| Where a batch's vessels were last seen tells which known lag a late batch has, and that a backlog is no wrong clock | 76, 221, 256, 507, 737, 114493 |
| Vessels that sail across a leap which the fleet does not make show a lag at once | 407, 605, 114222 |
| Stations that take turns watch each other's water. A relief that came back for two minutes had halved a lane's watched time | 87, 376, 587 |
| A new lag also moves the later batches that overtook it, which had been refused above | 70, 81 |
| A stream that has ended may seem to confirm the present for four minutes, so a trial must last longer | 299, 741 |
| A long gap stays a lull of its own until all rows have come. Half of the vessels had looked like empty water before an outage | 98, 114156 |
| A wrong clock may be the first to call. Its leap to the right time had passed for an outage | 117228, found later |
| A caller's lateness is forgotten when the stream's time leaps. A file out of order had kept a closed lane active | 117356, found later |

The first six mended 18 of the 26. **On 300 fresh mixes, from 117260, the first seven gained nothing:** 11 were misread before, and 11 after, with two mended and two broken.
The last rule and a narrower fifth then mended two of those, which are no longer fresh. 117448 stays broken by the first rule: once a batch is misdated, its tracks confirm the error.
So the earlier 3 of 150 was lucky, and the faults have a long tail that rules shorten only one case at a time.

| Not kept | Why |
|---|---|
| A silent caller's first rows get no more than 1.2 of the steady gap | It mends 302, but would starve AIS beside a radar |
| A full batch does not end the doubt about a leap of one row | It did not mend 114722 |

The commonest case left is two sensors in adjoining water that share track ids, with clocks 200 s apart (518, 775, 117372, 117418). Probably a vessel that crosses between them is paid for twice, or not at all. Paying it by its distance is untried.
