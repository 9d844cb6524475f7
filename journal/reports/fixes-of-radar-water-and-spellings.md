# Fixes of a radar's water, spellings, pipes and reliefs, from 3b49ca0c to cc700a8e

An independent model tested these on three or four real craft, in a private network on a busy machine. Traffic is made up, with a known truth. *Before* is 3b49ca0c, and `[a, b]` is the answer's own margin.
No saved row was lost. Causes come from reading and from controls; no fix was tried.

## Finds

|#|What happens|Cause|Control|Earlier code|
|---|---|---|---|---|
|1|One table of two lanes is shared among three craft. The busy lane's gate reads **78 for 60**, and the map 18.5 vessels for 16, for radar and for AIS. Its vessels lie 10 m about its axis, with noise of 3 m. At 50 m it reads 65. Five runs.|`readers/sectors.py` cuts the lane lengthwise. Probably noisy rows cross the cut to and fro, and each craft lets its own stand for the whole gap.|One craft, or no noise: 58, and 16.0|The same, also in 0.7.0. It was not a known issue.|
|2|A `track` column has MMSIs as `367000001.000000`. 0.7.0 feeds one export, and the new code an overlapping one, with the same ledger: **6,381 rows for 4,786**, with exit status 0. Two runs. A copy in another order doubles whole.|The id is now a number, and so its rows have other fingerprints.|Whole ids; or the same file, also grown: exact|Exact before|
|3|A radar without a `watch` runs on, but misses the night's boats on one lane, which a stated AIS hears. Its other lane, closed at night, reads **9.5 [6.2, 14.0] for 4.3**. The first lane improves, from 6.0 to 7.1 for 6.9. Two runs, at different distances.|`present/assumed.py` `_end_relieved` ends the lull in all of the sensor's water. The rows may not tell this from a relief.|The earlier code|4.4, also in 0.7.0|
|4|A pipe's writer and feeder both stop within a line. The next writer sends whole rows and no header. **Its first row is lost**, and reported as damaged: 185 of 186. Two runs.|`readers/streams.py` `_begins_anew` knows only headers and sentences, so the kept text is put before it.|No unfinished line, or a header: exact|Exact before|
|5|A log with `(MAST)` after its times is refused as having no times. One with a cell `,-1000,` there is **10 hours off**. One like `2026-01-08 - 00:00:00 1.2.13` is **dated 2013**. One run on craft, and one of the reader, which also refuses `(EAST)`, `(WEST)`, `(TEST)`, `(HOST 1)` and `PKT`.|`readers/_times.py` takes these for a zone, an offset and the nearer date.|`(ROOF)`: right|Right before|
|6|Where a radar's table adjoins an AIS file, a gate reads **38 [23, 58] for 60**. One run.|The AIS file keeps its rim of 300 m.|Two radar tables: 60|33 before|

## What held

- **A radar's water.** Nine shapes were fed whole, grown and in four parts: straight, diagonal, curved, round, wide, thin and short lanes, slow scans, and two lanes that meet. Zones around each are within 5% or 0.1 vessel, but for find 1. Gates 100 m inside a straight lane's end read 56 for 60, where they read 45. A lane along the edge now has wider margins: `[43, 119]` for a gate of 600 m.
- Two radar tables that adjoin read 60 for 60 at the seam, where they read 30. In 150 random worlds, computed offline, no row lay outside its own watch.
- **Upgrades.** Files that 0.7.0 had fed count once when fed again or grown, and another ledger is refused.
- **Spellings.** 1,288 tables and logs were read by the old and the new reader. Morning-only tables, tables of 1970 and dotted dates read alike. Besides find 5, these are newly refused, as meant: zones such as `SGT` and `WET+0`, a placeholder beside a real date, and a morning's table with `AM` or `PM` in the next column, even if its times end in `Z`.
- **Pipes.** A line that spans a restart counts once; before, it was lost. A file of skipped rows and then its original count once.
- **Clocks.** A step of 300 s among slow vessels is corrected, and their backlog keeps its dates.
- **Reliefs.** With two seeds, the vessels equal those of two stated sensors. A lane that the relief does not see is unchanged.
- **Turns.** A file is fed beside a paused craft, and to craft of 0.7.0. Of two ledgers at once, one is refused.

## Tests and bounds

- No changed test is less strict. The adjoining logs keep their bounds of 24 and 36. The others add `require` bounds, or move code into helpers.
- Seven of the changed files passed once, with four cases skipped. The new tests of the model and readers have fixed seeds and no waits. The new ones in `test_pipes_again.py` were read and not run. They wait on real processes, as their neighbours do.
- `_KEPT_COURSES` claims under 2 in 100,000. Three million draws at each of seven sizes from 9 to 40 gave at most 0.3.

## Leads left

- The clients' refusal of a missing track was only read, and its test run.
- A pipe's kept text that ends within the first cell would join the next writer's first row, and could give a wrong id with no warning.
- A log whose times are now read otherwise probably doubles as in find 2.
- A table of 24 hours with a column `shift` of `AM` beside its times is refused in the morning, and read in the afternoon. A live pipe of such rows was not tried.
- The refusal of a 12-hour clock was not tried on a live pipe, nor turns on a slow link.
- Radar logs with the craft's own positions, and real radar data.
