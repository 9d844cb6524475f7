# A book for each clock

**Problem.** The [first repair](order-and-clocks.md) kept one table of pulses and dates, and decided at each batch where its rows belonged. So it needed a way
to count rows that were still in doubt, another for a second clock, and one to undo each wrong guess. Each was a rule with cases of its own, and
an independent model broke them eight ways in fifteen minutes.

**The yardstick came first.** `tests/mixes.py` draws three lanes, one or two sensors, rates, outages, lateness, backlogs, files in any order, reliefs,
clocks that step or are off, a bad minority and far rows, in real time or faster, alone or beside other craft. It holds the answer against the same
rows in order on a right clock: the same states, vessels within a tenth, and dates within ten minutes.

| | Mixes that fail |
|---|---|
| The first repair | 133 of 300 |
| Books, the union of watches and finer pulses | 23 of 120 |
| And runs that go on across gaps | 43 of 240 |
| And late sensors left at their dates. From here the bad minority also keeps the outage and the turns | 29 of 240 |
| And late rows that show their vessels, and passes that add up | 24 of 240 |

The later rows are on the seeds that were debugged, so they flatter. What fails now has mostly three faults or more, or a relief, and is off by a tenth to a fifth; some have wrong dates or a
wrong state. No mix has a thin archive before live rows, and an independent model broke the design there at once, [twice](bugs/two-sensors-prove-each-other.md).

**Choice.** Separate keeping from deciding. Each run writes its own book on its own clock, and a body is the books laid side by side. All that is left to
decide is one offset for each run, and that may be decided late or taken back. Doubted rows, second clocks, redating and the part of a pulse from before an
outage are gone as special cases. Cells keep an age and no date, and the tracker a time that is never revised, so neither is redated.

It did not make the code shorter. The kinds of evidence are still a list, since each tells apart two events that the others cannot. What changed is that
a wrong or late guess no longer leaves anything behind.

**What cannot be told apart.** These pairs give the same rows at the same moments.

| Either | Or | Taken for | Because |
|---|---|---|---|
| A sensor that came back in 1970, sent faster than real time | A file from 1970 | The sensor | There are no such files. From 2001 on it is a file |
| Yesterday's file, at another craft's pace throughout | A live clock that is a day behind | The clock | Real files lose the pace, and then get their dates back |
| A second sensor that is hours ahead, on the same water | Fresh rows beside a backlog at the live pace | A backlog under 55 minutes, or if the fleet saw the outage. Else a sensor | Time zones are common, and senders drain backlogs at full speed. Both guesses are put right when the gap is filled or passed |
| A clock that leaps ahead for good | An outage | An outage | Nothing ages across either, and the dates are kept |
| A sensor that is five minutes late | One whose clock is five minutes behind | Neither | It keeps its dates and counts as present, which is nearly right for both |
| A lane that closes as its craft is relieved | One that the relief cannot see | The second, unless the relief's rows lie around it | A lane that stays harms less than one that is taken off the map |

**Wrong guesses.**

- Tying every pair of runs that keep step moved late sensors by minutes, and then needed a rule to move them back when they caught up. That rule fired on any
  old fragment whose dates were passed. Not moving them at all was simpler, and mended nearly all such mixes.
- A run that ended at each short gap left one sensor in many fragments, of which a tie moved only the last. A run now ends only where it would leap.
- Late rows weigh little, since the next row has paid for them. They then looked like vessels that had left, and made the next outage count as watched.
- A sensor that is behind passes the time at which an old run ended, and took that run over. One that is still sending now comes first.
- Reading real time at every batch would show an outage at a lone craft too. But the state after a crash then differs from that without one. It is read only for rows that lie behind.
- Vessels that sail on across a leap *ahead* would show a step at once. But replayed traffic does that too, and all earlier dates would move. It is not used.

**Reliefs** failed 62 of the first 67 mixes, for reasons that lay in the reader. It now takes the union of the watchers' spans, from the last eight outages that
a body lists in the unused tag of its `REST` component. Earlier time is taken to overlap as much as that. Guessing from the last outage alone was worked
through and dropped: craft that alternate and craft that share their nights off differ twofold, and can state the same one. A lane that closed before a relief,
or opened after it, belongs to both. And a lane's passes add up across a relief, so that it is not given a ferry's patience twice.

**Rounding.** Pulses went in steps of a sixth, which alone broke the tenth. A fine body now carries the eighths, above the six bits of `drift`. An older body has
zeros there, so the format is the same. Coarse bodies leave them out.

That showed `test_a_few_slow_vessels_are_no_change_of_speed` to have passed by rounding. A vessel that has just passed counts for more than one in the recent
pulse, so three could pass for over four. The guard now allows for that, and the test has exactly three slow vessels on twelve seeds. Speeds are
followed from about seven vessels an hour, for five.

**Cost.** A fold in order takes about 5% longer, and one among many open books a quarter.
