# Rows that were misdated or misplaced

An independent model that tested the inputs made 25 files with clean twins. 0.5.0 misread 17, most of them in silence. Another, which tested the clients, added three.

## Clocks

| How it showed | Rows wrong |
|---|---|
| A logger, or a plotter's `ZDA`, is hours behind and then put right | 54 of 60, by those hours |
| The GPS restarts, and its void sentences count from 1980 or 2006 | 12 of 60; on a fleet, a busy lane went dormant |
| A night off, with `GGA` before `RMC` | The whole first day, by 10 hours |

One cause: an offset between two clocks, once learned, was kept for good, and applied to the whole log on its second reading. And a receiver that had
ever had a fix was believed without one.

**The rule now:** a row's time lies between the leading clock's readings around it. A log's first reading records them, and the next uses them as bounds.
Another clock only says how much time passes. If it would leave the bounds, it is tied to the leader anew. A receiver without a fix is such a clock, of its own name.

| Option | Judgement |
|---|---|
| Ignore all clocks but the leader | A base station speaks every 10 s, and a GPS may be silent for an hour while a logger runs |
| Tie each clock anew at each reading of the leader | Already failed in [0.3.0](../feed-reading.md): one that is read once an interval never moves the time |
| Ignore void sentences | Rows of a three-minute outage would share one time. Their garbage still advances by a second a second |
| Tie a stepped clock to the time before the step | Right within a run. But a boat that starts in the morning without a fix would have those rows dated the evening before. So a logger, or a void sentence of another year, is tied *backwards*, from the next fix |

Wrong guesses, each caught by a test. A clock that is 15 s ahead never leaves bounds that are a minute wide, so it is also tied when the leader's next reading shows that it ran ahead.
A clock that has stopped at 15:00 "agreed" again after the log's last fix, since nothing bounded it there. A live stream fell back on an unset machine clock after a minute without a
fix, though a void `RMC` confirmed the time each second.

`tests/sensors/test_clocks.py` makes voyages of three days with random steps of a logger and a plotter, restarts of the GPS, and nights of up to nine days. On 500 seeds, as logs and live, no
row is over a minute off. Its first bound was 6 s, which about one log in fifteen missed, by up to 57 s: without a fix, a step of under a minute cannot be told from time passing. Nor can a step in a gap that no later fix closes.

An independent model that tested this fix found inputs that it had made worse. A receiver without a fix that had *kept* its time was tied backwards too, which moved an evening to the
next morning: a void date within 60 days is now believed, and a void sentence without a date only shows time pass. Rows that a base station had dated before the GPS started were skipped, since the
second reading began with the GPS as its leader: the first leader now opens every reading. Seconds since midnight passed for `hhmmss`, and are refused. An afternoon of `hhmm` was refused, and is now settled by the positions.

The cost: most logs with several clocks are read twice.

## The others

| How it showed | Cause | Fix |
|---|---|---|
| A base station an hour behind moved every row of a JSON log | Its decoded time was taken for a logger's, and shared a name with others | `rxtime` is read by its key, and a decoded time is no clock |
| A speed log's zero heading moved radar targets 2.5 km | The last heading won | Headings and motion have ranks. One that disagrees with a better source is not used when that falls silent |
| Undated targets in a GPS gap lay up to 1.85 km off | The fix stayed fresh, since only the GPS moved the clock | Four sweeps at one time age it |
| Two live senders with different clocks gave each report twice | Copies were compared by their times | Across senders, by when they came |
| 255 of 300 reports on long lines were lost | A line was cut at 1,024 characters | Only the text beside a sentence is |
| `pm`; a number after the sentence read as a zone; nine decimals; a first row of `NA`; an empty last fragment | One pattern each | Mended there |
| `YYYYMMDDhhmm` was 1976; `24-01-31` was 2031; `hhmmss` without zeros was ten hours off | The first reading that parsed was taken | Every way to read the column is tried. If several fit, it is refused with the patterns to choose from |
| A table with a column of sentences was dated by its first time column | Any sentence made it a log | A full header makes it a table |
| A Deflate64 zip gave a traceback | | It says to unpack it |
| A damaged or padded later stream of a `.bz2` or `.xz` ended the file, with exit 0 | Python's readers take it for trailing garbage | The streams are read one by one |

A single day of `24/01/15` [is refused too](short-year-is-read-last.md). The tests are `tests/sensors/test_misread_tables.py`, and the last ones of `test_nmea.py`.
