# A gate where two radar logs adjoin read 16 for 30

An independent model that tested `feed` found it. Release 0.7.0 read 20.

**Cause.** A log was taken to have watched 300 m beyond its rows, also where its vessels sailed out of sight. So each log called the other's first 300 m empty, and the two were averaged.

| Option | Result |
|---|---|
| Make logs whose outlines are apart one sensor, as AIS files are | Not built. It helps only within one ledger, adds up two biased radars of one narrow lane, and mixes their track ids |
| Cut the rim across the course of each vessel that vanishes | 28. But one false track would take the rim from a whole lane's side |
| **Cut it along each side of the outline that three vessels leave by, at over 30 degrees** | 28 to 31 at every gate, on three real craft. The lane's vessels went from 9.4 to 9.8, for 10 |

What is left of the rim is 25 m, or a two-hundredth of half the water's perimeter, since a large polygon is rounded more. A round radar of 3 km now states 3,036 m, for 3,275.
At 10 km, rounding leaves the outermost row 30 m outside its watch. AIS is unchanged, and so is a log with the craft's own positions.

**Cost.** A lane's water tapers at its ends, so a wide gate there is partly unwatched, and has wider margins.

**Left.** Logs without ids keep the whole rim, as do sides by which fewer than three vessels leave. So does AIS, so a gate where a radar's log adjoins an AIS file reads 39 for 60, and one between two logs without ids 34, where they read 58 with ids. Both have expected failures in `tests/feeder/test_tracks_and_sectors.py`.

**Test.** `test_a_lane_keeps_its_vessels_where_two_radar_logs_adjoin`, in `tests/model/test_known_counts.py`.
