# Following the operator's guide

A model that wrote none of the code acted as a harbour's watch officer, and did each job of [the guide](../docs/guide.md) at commit 6a11d27:
on the command line, from Python, and in Chromium at 1280 x 800 and 390 x 720, in day and night colours. It counted the sample files itself with pandas.
Every job could be done. The figures are from single runs. Faults 1 and 2 have been mended since: only dates that have one meaning, weekdays and Unix seconds are read, and a weekday means the latest. So have [faults 4 and 5](#the-rockaway-ferry-and-lines-that-ended-ashore). Faults 6 to 9 are mended too, and [fault 3 is eased](gates-and-zones.md#two-counts-beside-a-berth). A file's forecast now lists only the vessels under way, with their times.

## Faults, worst first

The steps begin from the guide's fleet, with its week fed.

1. **`--since` says that nothing changed when it reads the date as a later one.** Feed a new route: here, 30 vessels at 10 knots, four minutes apart,
   eastwards from -4.2,53.86, from 08:00 on 12 January. `wakemap patterns --since 2026-01-10` then says "1 new and 0 closed".
   `--since 10/01/2026` says "0 new and 0 closed", because it means 1 October. So does `--since Thursday` on a Friday, because a weekday means the *coming* one.
   The answer does not show the date that was understood, and even `--since 2030-01-01` gets no warning.
2. **`--at` answers for the wrong hour.** Give the guide's zone `--at "Tuesday 13:00 UTC+1"`. It answers for 14:00 UTC, and not 12:00.
   `"Tuesday 2000"`, as a log book has it, is taken for a year, and answers for 00:00. The answer's last line does show the hour.
   `"Tuesday 1300"` gets "Expected `float` >= 0.0". This fault and the first come from `unix_seconds` in `cli/_ask.py`, which lets dateutil guess.
   Accepting only the three forms that its error names, and no coming time for `--since`, would end both.
3. **A gate beside a ferry's stop counts over twice too many, well outside its margin.** `wakemap gate -3.97,53.7 -3.96,53.7 --period all` gives
   3.22 northbound an hour, with a margin of 2.46 to 4.01. The file has 221 crossings in 168 hours, or 1.32. The line is wholly watched, and ferries stop 60 m north of it.
   Of 211 lines from -4.03 to -3.91, one for each 0.001° from 53.665 to 53.875, the northbound margin missed the count at 21. All 21 were too high, by up to 2.5 times.
   The median error was 3.7%. [The reference](../docs/questions.md#gates-and-zones) only calls such a gate "less exact".
4. **One direction of a route is dormant while the other is active.** Feed the New York week to four craft centred on -74.03,40.64.
   `wakemap velocity -73.96,40.567` gives the eastbound Rockaway route 80%, and does not list the westbound, which is dormant.
   In the file, the last vessel over 12 knots passed there eastwards at 01:35 on the 7th, and westwards at 02:14.
5. **The eastbound East River line misses the bend.** On that fleet, open `#period=all&view=40.69,-74.02,40.735,-73.94`. The line ends about 400 m inside Brooklyn's rough shoreline.
6. **A gate's Speed column is cut off.** Give the northbound river pattern a name of 59 characters, and draw the guide's gate at 1280 x 800. "14.8 kn" shows as "14.".
7. **The night colours have a white bar.** Press **Night** and **Hour**. The slider's empty track is the brightest thing on the screen.
8. **The stale page's list says "1 more" under no rows.** With a list that overflows, pause the serving craft, and change the period.
9. **On a phone, the key to the water covers a latitude's label** in the opening view.

The guide's broken-down vessel is only just found: its rarity is 0.0098, and the list ends at 0.01.
`wakemap forecast --file today.csv` prints about 150 lines, in which the seven vessels that move are mixed with 17 at rest. It does not show the time of each one's last report, though one is two hours older than the newest.

## What was right

| Question | wakemap | Counted in the file |
|---|---|---|
| Measurements in patterns and in none | 81,463 | 81,463 |
| The guide's gate, northbound and southbound an hour | 1.83 and 1.84, at 14.8 kn | 1.83 and 1.85, at 14.9 kn |
| Vessels under way in the bay, all week | 1.22 | 1.32 |
| The same at 13:30 and 02:30 on a Tuesday | 1.87 and 0.85 | 1.86 and 1.12, in those hours of all seven days. The margin held 22 of the 24 hours |
| The guide's vessel after ten minutes | 750 m from the median place; dead reckoning is 2 km from it | The places ten minutes after 106 like reports |
| Odd voyages today | 299000056 alone | It stops dead from 24 knots at 09:39 |
| Odd voyages in the week that was taught | 12 of 3,608 | |

The three craft had one digest. With `--craft NAME --json`, their patterns, changes, gate, zone, forecasts and matches were the same to the byte.
Python gave the command's figure for the gate, and the map's was within 3% for a line drawn by clicks. A link with a zone and an hour gave the same answer at another craft, in a fresh browser.

## Faults known from 0.6.0

| Fault | Now |
|---|---|
| Exports stop at the area's edge | Mended |
| `Operator.read("/v1/grid.csv")` ends in `Unavailable` | Mended: it gives `{"text": ...}` |
| Moving traffic without a pattern does 0.0 kn at -73.985,40.7075 | Mended: 6.6 kn |
| The heaviest pattern exceeds 30 kn at 113 of New York's grid points | **Still there,** at 117, up to 38 kn. The file has 244 rows over 30 kn, so some may be true |
| A browser's preflight gets 405 | Still there at that commit. Mended since |
| Velocity replies are not compressed | Mended |
| `Sensor.send([dict])` raises a bare `TypeError` | Mended: the error says what to give |
| A GRIB made by CDO has NaN for unknown water, and is dated 0001-01-01 | Mended with [the manual's command](../docs/export.md), by `cdo info`. Without its `-settaxis`, the date is still wrong |
| The Rockaway route, and the East River line | Still there at that commit, as faults 4 and 5. Mended since |
| "Live" after every craft is restored from a copy | Mended: "Listening" |
| A click in a silent craft's water gives no age | Mended |
| A stale page says who is within reach, and goes blank with no reason when the period changes | Both mended |
| A phone hides rows without a hint, and notices cover a picked route | Both mended |
| **Open at…** forgets Night | Mended |
| Night's labels are dim, and its colours alike | Readable in screenshots; contrast was not measured. Three eastbound patterns are all purple |
| Patterns' labels overprint the sectors' | Not seen with two of three craft paused. A larger fleet was not tried |
| Back leaves the page, and **Show all** stays zoomed after a reload | Both mended |
| "Staten-Island" finds nothing | Mended |
| A failed download says "Failed to fetch" | Mended |
| A long name runs off a phone's map | Mended: it is cut short |

A new lane's colour in its first minute, a lone craft's notice, and ecCodes were not tried.

## Changes to the guide

It said that each route in each direction is a pattern, but the main channel is cut into several, and one southbound pattern covers both the river and the bay.
It said that dead reckoning ends ashore, but the estuary has no land. It said that most commands give `--period all`, but two do.
Those sentences are mended. It now also tells of the second terminal's environment, the "Sensors silent" alarm, the key that a link needs, the course that a clicked vessel
starts with, and how to keep clear of faults 1 to 3. That advice is no fix for them.

## The Rockaway ferry, and lines that ended ashore

**Fault 4 was the reverse of what it seemed.** We had taken the westbound route to be dormant too soon. But when the file ends, the ferry has been gone for 21.3 hours westwards and 21.9 eastwards, and its longest night was 9.5.
So it was the eastbound one that stayed too long. A piece of an active pattern was dropped only once the pattern had outlived it by its whole patience, and the last vessel elsewhere in that pattern came 16 hours after the ferry.
Now the piece's own silence must exceed its patience, and the pattern need only have outlived it by half an hour. On four real craft, that point no longer offers 24.5 knots eastwards, but the 12 knots of the other traffic.
The pattern itself is still listed as active, since that traffic belongs to it.

**Fault 5 was mostly the rough shoreline's.** No vertex in that part of the East River lay over 77 m from a moving vessel's row. But three other lines did end some 300 m past their berths, because an end had only to be within 0.4 of a cell's size from its centre.
The table counts, in maps of 4, 12 and 30 craft, the vertices that lie beside busy water but over 150 m from any track.

| An end must lie | Vertices | Astray | Ends among those | Patterns without a line |
|---|---|---|---|---|
| Within 0.4 of a cell's size, as before | 7,736 | 24 | 10 | 0 |
| Also in the core of its footprint | 7,409 | 16 | 4 | 0 |
| Only there | 8,317 | 45 | 21 | 0 |
| Within 1.5 standard deviations of its rows | 5,864 | 1 | 0 | 3 |
| **Within 1.7, and a margin that shrinks with its passes** | 6,989 | 2 | 0 | 0 |

One line still runs along Roosevelt Island. Our guess is that its two channels share cells, whose one Gaussian has its centre between them. A drawn island does the same in `model/test_open_faults.py`.
