# Reading real files

**Problem.** A misread file does more harm than a refused one, because a saved batch cannot be taken
back. So a file is read whole before anything is sent, and what is ambiguous is refused.

## Guesses that were refused

| Input | The tempting guess | What is done |
|---|---|---|
| `01/02/2024` | By locale, or by the header | Any day above 12 in the column settles it. A Danish header counts only with the Danish zero-padded spelling, since a spreadsheet may have rewritten the dates |
| A column `speed` | Knots | Only beside `mmsi`, `sog` or `cog`; metres a second would be off by 1.94 |
| A negative course | Add 360 | Add 409.6 in AIS tables, where 360 would turn every such course by 49.6°. Elsewhere, ask |
| `X`, `Y` beside a course | Metres | Ask, if they fit degrees. The first version would have piled such a file into the area's corner |
| `TTM` with relative bearing and relative course | From north, or from the bow | Skipped. The radar manuals that were opened (Furuno FR1500 Mk3, FAR-2137S) say only "true/relative" |

A row shorter than the header was first accepted if it held every column in use. A line cut within
its last used cell would have given a course of 25 for 255.5. Such a row is now skipped.

## Checks in place of rules

About forty inputs in the forms of real receivers and providers were misread by 0.2.0, half of them silently. Two
general checks mend most.

**Positions against what is said.** For each vessel, legs of 15 to 600 s and over 30 m give the ratio of reported
velocity to that made good. A file is refused only if the quartiles are within 30% of each other, and the median is
within 6% of a known unit's factor, or over 45° off. Other doubts are warnings, since a refusal has no override. It
refuses also where `--speed-unit` was given, because a saved row cannot be taken back. The New York files and the six
samples of formats pass.

**Clocks against each other.** The rules are at the top of `sensors/_clock.py`. A log in which clocks disagree is read
twice, so that the rows before the discovery are right too. Wrong guesses on the way:

| Tried | What failed |
|---|---|
| A clock disagrees if its first reading lies outside two of the leader's | A logger 15 s ahead lies within a 20 s interval. Its latest reading must be tested too |
| Anchoring a disagreeing clock anew after each reading of the leader | One that is read once in each interval never moved the time, so rows were an interval early |
| Letting a known offset apply to any reading | A stopped `GGA` then dated the log's start by its end |
| Advancing by every report's second, as 0.2.0 did | Vessels with stray clocks push the time on without bound. Each vessel is now compared only with itself |

**Base stations vote** (`sensors/_stations.py`), between two readings of a log. A median over all stations' readings was
rejected on paper: of two stations it picks each in turn. So the station with most allies leads, and a reading needs a near one
among its own four neighbours. That tells a stray date from a gap in the log. Two `s:` stations are not given a clock each,
since satellites deliver late with a true time: one moving report under two times is a repeat, with a warning.

**A multicast group is joined again each second,** on a fresh socket. Joining again on the listening one would leave a dead
membership for each reset of an adapter, and Linux allows twenty.

## Which library

| Job | Handed to | Tried, and not taken |
|---|---|---|
| Dates | dateutil, at 30 µs for each distinct time. Guards remain for `UTC+2`, whose sign it turns, for zones by letters, and for the order of day and month, which it swaps silently | pandas' `guess_datetime_format` found no format for 3 of 10 spellings, among them `1/31/2024 2:05:09 PM` |
| Rows | `csv` | `pandas.read_csv` read a line cut within its course as 25 for 255.5, and one stray quote left 2 rows of 53. With its own sniffing it found the times and positions in 58 of 72 variants of a Marine Cadastre file; this reader gives the expected result for 68, and refuses 4 with their cause |
| Unpacking | One `open` of the standard library for each ending | |

So the package did not shrink. It was meant to stay at 2,336 lines, and has about 3,000: the checks, the sort on disk,
more sentences, and the live backlog with its verdicts came on top.

## Memory

Reports are sorted in runs on disk, and merged by windows of time. Ten copies of the New York week, 1,726,790 rows,
with `--dry-run`, give the same output byte for byte:

| | Peak resident memory | CPU seconds, single runs on a busy machine | 100,000 lines of NMEA |
|---|---|---|---|
| 0.2.0 | 381 MB | 11.4 | 3.2 s |
| Now | 139 MB; it also runs in 300 MB of address space | 13.9 | 5.3 s |

Splitting regular lines in bulk was dropped for one path through `csv`. At first that took 24 s, much of it in the garbage
collector, which walked a list for each row; a flat list of cells, and numpy for plain ISO times, won most of it back.

## Speed

Of 0.2.0. A Marine Cadastre table of 1,036,074 rows and 17 columns, on a busy machine; single runs.

| Version | Seconds to read |
|---|---|
| `csv.reader`, `fromisoformat`, and every row through the tracker (548c809) | 10.1 |
| Regular lines split in bulk, ISO times by numpy, only ids that jump through the tracker, and no projection near the centre (8b15cd9) | 5.9 |
| `pandas.read_csv` with `to_datetime`: parsing alone, without checks, projection or tracks | 1.6, and 0.6 to import |

Taken alone, under a heavier load, splitting in bulk took 3.2 s against 8.8, and numpy's times 0.28 s
against 3.5. pandas would save perhaps 2 s more, out of the 37 s that feeding this file takes. It was
not worth a dependency on every craft, nor the loss of line numbers for skipped rows. The tests use it
as an independent reader of the samples.

An NMEA log is read at 55,000 lines a second.

## What the libraries leave to the caller

Read in the source of pyais 3.3.1 and pynmea2 1.19:

- pyais decodes a truncated payload as far as it goes, and turns a character outside the six-bit
  alphabet into zero. Length and alphabet are checked first.
- Type 27 has whole knots, so its "not available" is 63, which passes for a speed.
- pynmea2 gives 0° for an empty latitude or a missing hemisphere, accepts a sentence without a
  checksum, and leaves a malformed number as a string.

## Sharing out

Sectors come from cutting the longer side at a weighted median, again and again. Between 44 and 75% of
reports are of vessels at rest, so these weigh a tenth; the tenth is a judgement, and was not tuned.
With 12 craft the New York week gives each 54 to 109 batches.

## From file to fleet

Wall time of `wakemap feed FILE --fleet DIR`, single runs. The feed and all the craft shared 3 cores
of a busy AMD EPYC machine. The craft's learning sets the pace.

| File | Craft | Seconds |
|---|---|---|
| A week of New York Harbor, 172,679 rows, gzipped | 3, 12, 30 | 12.3, 6.6, 7.6 |
| Six copies of it at other dates, 1,036,074 rows of 17 columns | 12 | 37, in 270 MB of memory |
| The same again, with nothing left to send | 12 | 8.9 |
