# Where tracks end and others begin

## The problem

[Cutting cells at gaps](gaps-in-cells.md) finds two close berths by the rows that lack between them. With thin or passing traffic, too few lack. Such gates counted vessels that never crossed, and their margins held 20 to 84%.
The rows' places cannot show more. Their ids can: no track has rows on both sides.

## Options

| Option | Verdict |
|---|---|
| Widen every gate with few passes | Not built. It does nothing for passing traffic, and most gates of a young map have few |
| Let the ends of tracks decide the cut, with no radio bytes | Not built. The reader must then find the dip in the cells, which is the test that failed |
| One flag for the cell | Not built. A cell is 1 km wide, so a gate well beyond the berths would begin at 0 |
| **The cell names the ninths of its square, and the quarters of its traffic** | Chosen. The rules are at the top of `publish/berths.py` |

The twelve bits lie above the cell's bit for dormancy. They cost nothing while they are zero, and older bodies and differences read as before.

## What failed

Each step was held against New York's week on nine craft, where 6.2% of the gates far from berths began at 0, and against the simulated worlds, which have no berths.

| Version | What it showed |
|---|---|
| Any start with two ends astern, and all of a named cell's traffic in doubt | 10.6% of far gates began at 0 |
| Only voyages of 200 m, and the share in quarters | 11.1%. We had blamed the swing of moored vessels |
| The water astern must be watched to either side | 10.1%. We had then blamed lanes along the rims of sectors |
| Three marks, and a share of the busiest cell nearby | 6.2%. A mark that lay in no cell had been a share of nothing, and one slanting start had marked two leaves abreast |
| Any step back of 50 m ends a voyage | 18 of 82 cells of a simulated radar were named, for 8% more bytes. Its positions scatter that far between scans, so a halt now takes 30 s |
| No start counts if an end leads to it, as when a radar changes an id | In dense, narrow traffic one does by chance, and margins held 78 to 87%. It now counts if one also leads to a place 100 m ahead or astern |

## Results

These are fresh worlds of two hours, with any course, 3 to 9 m/s, and 20, 60 or 150 vessels an hour. Three gates lie in each gap.

| Berths, 18 worlds each | Reports | Margins that hold | Before, on other seeds |
|---|---|---|---|
| 100 m apart, and vessels vanish at full speed | 60 s | 100% | 72% |
| 20 m, likewise | 60 s | 100% | |
| 200 m, likewise | 120 s | 100% | |
| 100 m, and as many go straight past | 20 s | 100% | 48% |
| 60 m, and three times as many go past | 20 s | 100% | |
| 150 m, and vessels brake | 60 s | 100% | 91% |
| 60 m, they brake, and as many go past | 20 s | 100% | 76 to 84% |
| None: an ordinary lane, whose low edge is 0.72 of its traffic | 20 s | 100% | 100% |

In two cases of nine worlds each, margins held 100% for a caller that states no watch, 96 and 100% for a patrol, and 100 and 89% without ids.

In New York, 0.5% of the cells name berths. The gates far from berths have a mean low edge of 0.62 of the count, as before, and the margins' median width is 0.485 for 0.475.
Of the 32 simulated kinds, on one fresh seed and before the last rule, only `clutter` named any cell: 2 of 108. Following the voyages takes 3 to 6% of a fold.

## What ids cannot show

- Rows without ids are the same for berths that touch as for a lane. A wider gap is left to the rows' places.
- A vessel that appears within about a row's sailing of the rim may have come from outside.
- Traffic under two knots is not followed, and only the last 512 voyages of a craft are recalled. So berths with under one in 250 of those are left to the rows' places too.

The tests are `tests/model/test_berths.py` and `tests/questions/test_counts.py`.
