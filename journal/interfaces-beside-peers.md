# Files and the command line, beside their peers

**Most targets are missed.** Only `--help` meets its own, and a zone on ten weeks. Tables are read 1.3 to 1.9 times as fast as they were, and NMEA two to three times, and both still miss. Grids and gates are slower than in 0.8.0, and the rest is as it was.

## The problem

An analyst's first act is to feed an archive. That took 24 s for a harbour's week, which DuckDB loads in 0.4 s.
[`benchmarks/interfaces.py`](../benchmarks/interfaces.py) times each interface beside a peer in the same run, on [invented harbours](../benchmarks/harbour_files.py) with uneven traffic. The peers do less: they check nothing, keep no ledger, and learn no map.

Three runs of each release in turn, on two cores of a busy machine, with a seed that nothing was tuned on. The ratio is the median of each run's own.

```sh
python benchmarks/interfaces.py --peers PEERS/bin/python --venv OLD --venv .venv --runs 3 --seed 188600 --harbours 16
```

| Interface, and its peer | 0.8.0, seconds | Ratio | Now, seconds | Ratio | Target |
|---|---|---|---|---|---|
| `--help`; importing click | 2.7, 3.0, 2.9 | 29 | 0.11, 0.16, 0.13 | 1.2 | 2.5 |
| `status`; importing click | 0.58, 0.68, 0.57 | 5.7 | 0.63, 0.75, 0.65 | **4.8** | 2.5 |
| Reading 3 million rows; DuckDB | 32, 33, 26 | 12 | 17, 15, 18 | **7.6** | 6 |
| Reading a week of NMEA; libais | 12, 16, 12 | 15 | 4.9, 7.5, 6.2 | **6.3** | 2.5 |
| `feed` of a week; DuckDB | 22, 18, 14 | 38 | 22, 16, 20 | **44** | 20 |
| A CSV export; polars | 2.2, 2.6, 2.6 | 5.9 | 2.8, 2.3, 2.4 | **5.5** | 5 |
| A density grid; DuckDB | 0.16, 0.16, 0.18 | 50 | 0.44, 0.44, 0.48 | **114** | 12 |
| A gate; DuckDB | 0.033, 0.030, 0.036 | 7.5 | 0.070, 0.085, 0.089 | **17** | 6 |
| A zone; DuckDB | 0.025, 0.041, 0.040 | 19 | 0.036, 0.033, 0.041 | **18** | 6 |

Bold ratios miss. The target for reading was set on 8 million rows, where DuckDB's start counts for less, so expect about 10 there. The export was not changed, and its target was set on New York's busier map, where it was not timed again.

Ten weeks ran once, and only on today's code. `feed` took 276 s, for a ratio of **179** against a target of 80, and 455 MB, which is **3.1** times a week's against a target of 1.5. The ratios were **32** for a grid, **8.8** for a gate, 4.6 for a zone and **7.1** for the export.

**A density grid and a gate take over twice as long as in 0.8.0.** They did so before any change on this page. Exposure and margins were rewritten in between, but the cause was not isolated.

## Reading: what each change gave

These are processor seconds of single runs on a busy machine, each beside the step before it. Differences under a fifth are noise.

| Change | Input | Before | After |
|---|---|---|---|
| `numpy.loadtxt` splits the regular lines, into strings | A million rows of 17 columns | 10.7 | 7.6 |
| Ids are remembered between blocks, and far rows are not projected | The same | 7.6 | 7.4, and 5.9 in a later run |
| Cells stay in arrays of bytes, and a block's distinct ids and times are found once | The same | 5.9 | 4.1 |
| A log whose only clock is its tags is read once | A week of NMEA | 17.1 | 6.6 |
| numpy unpacks the usual position reports | The same | 6.6 | 4.7 |
| `--help` reads the commands' docstrings from their source | | 3.1 | 0.16 |

numpy only splits lines and unpacks bits. Each rule about a row is still written once, and any other line goes through the `csv` module or pyais.
A table with a space after each separator, or with accents in every line, gains nothing.

We compared 1,832 files before and after: all that the readers' tests write, New York's, 486 variants as people and spreadsheets save them, and 660 with random damage.
Rows, fingerprints, keys, notes, counts of skipped rows and refusals were equal. The one exception was a refusal that had named either of two wrong columns by chance.

**Wrong guesses.** We expected `loadtxt` to be enough, but a string for each cell cost more than its parsing. `str.split` on a whole block was slower still, at 1.1 µs a row against 0.86, and 0.45 into bytes.
Reading a log once also needed an exception: a second reading drops the craft's own reports from before its first `VDO`.

**What is left of a table's 4 µs a row.** The target allows about 2.5. Holding velocities to positions takes 1.3, the hash of each line 0.5, and decoding and splitting 1.0, so those alone exceed it.
The check covers rows far from the area too. Leaving those out would save a third, and would change which files are refused. The ledger holds the hashes, so they cannot change.

**What is left of a log's 24 µs a line.** Unpacking takes 2. The rest is the rules of clocks, repeats and echoes, which run for each sentence and have no hot spot. To meet the target they would have to be written again for arrays, beside those that a live source needs.

## Feeding: batches of 2,000 rows lost

Three craft spend about 27 s of processor time on a week, and the feeder 5. Half of a craft's time is the fold, of which no part takes over a third.
Larger batches are the one lever that we found. On New York's week, in single runs on a busy machine:

| Rows in a batch | 200 | 2,000 |
|---|---|---|
| Three craft on direct links | 49 s | 17 s |
| On one channel of 300 kbit/s, with 10% loss | 135 s, 1.38 MB | 47 s, 0.71 MB |
| Held-out nats, mean of five splits: 3 craft; 12 | −4.218; −4.213 | −4.234; −4.220 |
| Patterns: 3 craft; 12 | 34.6; 39.2 | 32.6; 36.8 |
| Track that is cut off from its pattern: 3 craft; 12 | 0.19%; 0.32% | 1.10%; 0.37% |

The nats differ by less than their noise. But with three craft, more track was cut off from its pattern in all five splits, and a map outlasts the minute that its feed takes.
The API's default limit would have to rise too. So it stays [a patch](patches/batches-of-2000-rows.patch). We did not try it on a ledger of an older release.

## The other misses

| Interface | Where it goes | What would mend it |
|---|---|---|
| `feed`'s memory | It holds the whole file: about 90 bytes a row for the reports and their names, as much for the batches, and copies while it finds the watches. Sparing three copies took ten weeks from 573 to 499 MB. The target allows 50 bytes a row | Feeding a window at a time. Sectors, watches and the ledger's proof each read the whole file, so that is a new design of exact feeding. It is no floor |
| A density grid | A quarter is the sample of vessels, a sixth the exposure at each cell, and the rest margins, projection and JSON. Projecting the 40,000 centres alone takes five times DuckDB's count | A raster of exposure that is kept with the map. Not tried |
| A gate or a zone | Sampling, exposure and margins, with no part over a quarter | The same. Not tried |
| `status` | Importing click, asyncio and aiohttp takes 3.3 times as long as the peer. numpy and cryptography add 0.1 s | A second HTTP client without aiohttp, which would repeat the rules of trust |

## What the new files found

Ten weeks of ordinary traffic were refused for a leap of daylight saving. Three vessels had left their berths after an hour of silence, all in the same hour. A witness must now be under way on both sides of the leap.

The variants showed no misread. Parquet had one: MMSIs stored as 32-bit floats merged vessels, and are now refused.
One empty point refused a whole file, as did polars's kind of text, and a carriage return in a name was a traceback. We built the files from Marine Cadastre's description, and had no download to try.

## On a quiet machine

The commit before these changes and the release ran in turn, three times each, with `--harbours 8`. The host held up the last run. Only `--help`, tables and NMEA have ranges that do not overlap, and tables gain less here than above.

| | 7b59ea78, s | Ratios to the peer | 5c1ff64a, s | Ratios to the peer | Target |
|---|---|---|---|---|---|
| `--help` | 1.94; 2.18; 1.84 | 23.1; 24.2; 22.5 | 0.120; 0.106; 0.138 | 1.11; 1.22; 1.25 | 2.5 |
| `status` | 0.508; 0.469; 0.609 | 5.63; 4.10; 5.45 | 0.574; 0.432; 0.643 | **5.85; 5.71; 5.94** | 2.5 |
| Reading a CSV of 8 harbours | 12.2; 12.5; 12.0 | 11.4; 11.2; 11.7 | 9.66; 9.20; 11.7 | **7.79; 8.87; 6.63** | 6 |
| Reading a week of NMEA | 16.6; 16.8; 17.4 | 19.9; 21.7; 22.7 | 5.93; 6.07; 8.40 | **5.62; 7.63; 6.50** | 2.5 |
| `feed` of a week | 17.2; 16.6; 18.1 | 49.4; 49.8; 41.9 | 19.9; 15.1; 23.7 | **42.0; 47.2; 48.9** | 20 |
| A CSV export | 2.47; 2.12; 2.70 | 6.50; 7.56; 7.63 | 2.45; 1.84; 2.75 | **6.58; 7.33; 7.58** | 5 |
| A density grid | 0.566; 0.419; 0.530 | 135; 116; 156 | 0.418; 0.397; 0.545 | **81.7; 161; 144** | 12 |
| A gate | 0.096; 0.098; 0.088 | 15.8; 18.0; 17.2 | 0.072; 0.059; 0.090 | **9.06; 15.6; 15.5** | 6 |
| A zone | 0.066; 0.035; 0.044 | 29.9; 18.7; 24.3 | 0.039; 0.027; 0.052 | **17.3; 17.2; 25.3** | 6 |
