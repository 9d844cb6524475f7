# Events

## The problem

Nobody was told when a waterway closed. The aim was an event by the next day, with under one false alarm a week for twenty places, and none from a day that was not watched.

## The rule

| Option | Verdict |
|---|---|
| Watch pattern ids come and go | They do so as the fleet learns, with no change on the water |
| A day outside its like weekdays' margins | Not tried. Margins cover the error of the estimate, and not how days differ: the Narrows had 43 to 68 passages on four working days |
| **A fifth, or three times, of like weekdays, with a least count and margins apart** | Chosen |
| Judge no day that has `missing` rows | On radios every day has some while batches flow, so such a station would never tell anything |
| **Compare only days that were watched alike** | Chosen. Lost rows take their watch with them, so one rule covers missing, partial and unwatched days |

The last Monday of New York's file ends at 18:30, and is thin long before: 32 passages at Brooklyn Bridge, against over 200. That is why hours must be within a tenth, and not a fifth as first planned.
The rule keeps no state. Each look derives the events of twelve weeks, and logs those of the last four that the log lacks. So late files, restores and new places need no rule of their own.
A look is followed by a pause of 30 times its CPU time, of 5 to 600 s.

## Figures

We have one real week, and a shifted copy of it cannot show false alarms. So `benchmarks/false_events.py` lets its four whole working days stand in for each other, and Saturday for Sunday, at 200 random gates and 200 zones.
The first rule asked one day for 15 passages or 8 vessel-hours, and was scored on seed 188400. The second adds up days running and asks for 5 vessel-hours, and was scored on other places, of seed 188402.

| False events a week for twenty places; and the share of closures that are told | Gates, first | Gates, second | Zones, first | Zones, second |
|---|---|---|---|---|
| A working day against one | 0.23; 51% | 0.35; 48% | 0; 39% | 0; 50% |
| Against three | 0.06; 51% | 0.35; 47% | 0; 39% | 0; 50% |
| Two working days running | | 0.36; 56% | | 0; 61% |
| Saturday against Sunday, and the reverse | 1.05; 42% | 1.40; 40% | 0; 27% | 0; 35% |

Five working days and a weekend make 0.65 a week for gates. These rest on a few events each, and true like weekdays over seasons were not measured.
The closures that are not told are at places with too little traffic for one or two days to show them.

With twenty named places, the week was fed and then a copy a week later, with the Kill van Kull cut from Thursday to Sunday. The log had two events: `stopped` on the Thursday, and `closed` on the Sunday, since the Saturday was too quiet to tell. The Monday was not watched alike, so the return was not yet told.
Its Saturday and Sunday usually have five passages each, so a closure that began on a Saturday would be told only on the Monday.

## A long closure

If some traffic went on through a closure, it was the like weekdays' own after four weeks, and the lane was logged as `opened`.

| Rule | Of 120 noisy closures of eight weeks, with 3 to 15% left, those with a false `opened` |
|---|---|
| Half of the busiest like weekday | 114 |
| Like weekdays pass over the days of a stop | Not counted. It passed every test, but once a station's twelve weeks began within the last open week, one closure logged over 40 events. |
| Also twice the stop's own busiest day | 13 |
| **Half of what that weekday had before the stop** | 3 |

Twenty steady places raised 8 events in 100 weeks, both before and after.
