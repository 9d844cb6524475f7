# The moving edge of a file's sector

An independent model tested 59fea252 on real fleets of three or four craft, and a93ea84f on the reader alone. **Keep both.**
"Before" is 3d3559df. It read the same disks after a restart, except in the first row below, where it was also fed. Each case ran once unless a count is given. Release 0.7.0 was not run.

## The case that showed the bug

A file grows in three steps, and a lane a few metres wide lies on the cut between two craft. Its zone holds 13.4 vessels. Each pair is for all time and for the present.

| Case | Now | Before |
|---|---|---|
| AIS | 11.8 and 13.0 | 27.4 and 56 |
| The same rows as a radar's table | 13.3 and 13.4 | 29.1 and 656 |
| AIS, then a live sensor elsewhere on both craft for 2 minutes | 11.6 and 11.3 | 27.4 and 58 |
| AIS, then that sensor for 15 minutes | **27.4 and 42** | The same |
| AIS, then a file of the next hour in other water (2 of 2) | **27.4 and 42** | The same |

## What is still wrong

- **The bug returns when the craft go on to watch other water.** See the last two rows: the zone read 11.8 until the other rows came. `_in_cracks` asks that the water beside the cell was watched for 90% of the stream's whole watch, wherever that was kept. So the fix lapses once the rest is over a ninth as long as the file.
- **The stated cost is real, and is new.** A file of three hours is followed by one of an hour with a wider outline. A lane of 60 vessels an hour is only in the second, 330 m beyond the first file's outermost lane. For all time its gate reads 14.8, where it read 59.2, as AIS and as a radar's table. For the present it reads 56.0, where it read 63.6.
  Lanes at 20 to 260 m read 14 to 16 both now and before, since they lie in the first file's margin. One at 600 m reads 59.5. So the fix widens that margin by 50 m.
- The mended lane is 12% low as AIS. With every lane that narrow, two places of six read 10.0, as they did before. The journal has this fault.

## What held

- **New York's week**, as daily files and as a file that grows daily, to one craft of three and to four. Each run counted 163,756 rows. The numbers of patterns and five gates are the same as before to three decimals, in both periods. Only daily files on four craft moved at all: 11.751 vessels for 11.759, and 6.931 for 6.939 in a zone.
- **A radar's NMEA log** that grows, fed to two craft, from a boat that lies still and then sails. Six lanes, some near the end of its range, are within 0.1 an hour of before.
- Every craft gave the same answers, as rounded for this report or finer, in each run that restarted on the same disks. None logged a traceback in those.

## Zones in brackets (a93ea84f)

Of 33 words after a logger's time, those that are newly refused all spell a zone: `AST`, `ADT`, `HST`, `HDT`, `NST`, `NDT`, `ACST`, `AWST` and `SAST`. `[AST-1]`, which could name a station, is refused too.
`[INFO]`, `[AIS]`, `[TEST]`, `[HOST]`, `[LAST]`, `(MAST)`, `(EAST)`, `(WEST)`, `(ASTORIA)`, `[NST01]` and `[ADT_RX]` are read as before.
`HDT` is also a sentence's name. A log that marks each line with its kind, as `[VDM]` and `[HDT]`, keeps all its reports and their times.
The refusal says that the log has no times, which is not quite the cause.

## The changed test

It is stricter: two expected failures now must pass within 5%. The expected failure that was added is of the other known fault. It uses no clock or process, so a busy machine should not upset it. It was read, and not run.

## Leads left

A short wide file before the long narrow one; two files of the same hours and water on one craft, whose watches add up to the 90%; a live sensor that states its watch.
