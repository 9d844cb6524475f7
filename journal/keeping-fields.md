# Keeping a pattern's work from map to map

**Problem.** Every map decoded changed bodies twice, joined all cells into one array, and solved each
pattern at the point again, whether it had changed or not.

**Chosen.** The join's table also holds the posterior's records. A pattern whose pieces are the same bytes
keeps its arrays and its field. Age and the present's trust are only first guesses, so they are rounded to
a quarter of an octave, and seldom force a solve. A changed piece gives up and absorbs only the cells that differ.

CPU time in ms of the first point on a map one second newer, without the join. These are the best medians of
four alternating runs, on a busy host where runs differ by a third.

| | Before | After | The next point | 10,000 points |
|---|---|---|---|---|
| `fields12`, 300 craft, 80 to 100 s | 42 | 37 to 41 | 3.4, then 2.7 | 230, then 221 |
| `mixed` | 17 | 9 | 2.2, then 1.3 | 89, then 60 |
| The New York week, unchanged | 22 | 6.5 | | 515, then 449 |

Young `fields12` gains least, since all twelve patterns change every second. Its 41 ms are flat:

| | ms |
|---|---|
| LAPACK: 48 factorisations of 0.15 ms, and their solves. This is the floor of the design | 9.3 |
| The fields' other sums | 9.4 |
| Absorbing cells, with 2.2 for new grids | 9.3 |
| The present's fit and rates | 5.6 |
| All else | 7 |

Not built, by estimate: learning the scales on a grid twice as coarse, or solving all patterns as one banded
system. Each would save about 5 ms, which is 0.1 core among twenty queried craft. Knots 2,896 m apart would
save more, but raise the error of speed in `offsets` by a third.

A solved `fields12` map holds 31 MB as before, of which 13 are the join's and the cells. Every craft that fuses
now keeps the 2 MB of records, asked or not. For 10,000 points in New York's busiest water, most time goes
to the 300,000 parts.
