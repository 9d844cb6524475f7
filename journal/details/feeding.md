# Reading and feeding, rule by rule

The manual says [what is read](../../docs/sensors.md) and [how it is sent](../../docs/feeding.md). These are the rules for rarer cases, and the thresholds.

## Sources

A file is a table, an NMEA log or a MAVLink log. It may be packed as `.gz`, `.bz2`, `.xz`, `.zst` or `.zip`. Text is UTF-8, in lines under 1 MB.
The whole file is checked before any row is sent, and sorted in `$TMPDIR`, which takes 130 bytes a row. Sending holds the rows in memory.

A pipe counts as a file if it runs to its end within a second, or at over 0.5 MB a second, as `zcat` does. Any other is judged by its times, each second ([why](../one-road-for-recordings.md)).

| Its text | Road |
|---|---|
| Goes on from a live pipe's, or repeats its end | Live, from there |
| Outruns the clock by 10 s and a tenth, and begins over 15 minutes ago or in the hours of this ledger's live sources | A recording |
| Begins in the hours of this ledger's files, or can be no live source, or has `--start-time` | A recording |
| Is otherwise of the last 15 minutes, or has gone on for 5 s | Live, from its start. Its rows keep their times of arrival |
| Is otherwise silent for 15 s | A recording |

A recording is fed after a pause of 3 s, or every 20 s, and rests twice as long as the last pass took. It becomes live when a second of it is short and of the present, or it has kept step for a minute.

NMEA and UDP can be forged, so keep sensors on a network of their own. Each sending host has its own clock and position, and its targets are a radar of their own;
give `--join-senders` if several are on one craft. A UDP port is shared with other programs only on a broadcast or multicast address.
A serial port is refused if a process that the feeder can see has it open for reading, unless that process makes virtual ports. Its settings are put back at the end.
A second `feed` that would take or double the rows of the first is refused. One that reads the same source for other craft skips its radar targets.

## Tables

Marine Cadastre and Danish files need no options. Any other table is read by its header, which must be in the first 100 lines.
The usual separators, decimal commas, titles, rows of units and forms of dates are understood. Name a column that is not recognised with `--column t=Zeit`.

| Field | Names | Meaning |
|---|---|---|
| `t` | `BaseDateTime`, `timestamp`, `datetime`, `t`, `time`, `unixtime`, `epoch`, `utc` | UTC, unless it has an offset. A `date` column is joined to it |
| `lon`, `lat`, or `x`, `y` | Also `longitude`, `lng`, `long`, `latitude` | Degrees, also as `40°37.5'N`; or the area's metres |
| `speed`, `course`, or `vx`, `vy` | Also `sog`, `cog` | Knots in AIS tables, and degrees from true north; or m/s east and north. A heading is not a course |
| `track` | Any with `mmsi`; `track`, `vessel`, `ship id`, `craft id` and the like | Optional. In a table of over 30 minutes, only an MMSI goes on from another file's |
| `kind` | `Type of mobile` | Only `Class A` and `Class B` are vessels |

| If the table has | Give |
|---|---|
| Only dates like `01/02/2024` or `24-01-15`, or digits that could be several times | `--time-format day-first`, `month-first`, `unix` (also with `-ms`, `-us`, `-ns`), `spreadsheet`, or a `strptime` pattern |
| Speeds without a unit, or in another than the positions show | `--speed-unit kn`, `m/s`, `km/h`, `mph` or `kn/10` |
| AIS's raw integers | `--raw-ais` |
| Negative courses, outside AIS | `--negative-course signed`, `ais` or `skip`. In an AIS table, 409.6 is added |
| `X` and `Y` that could be degrees or pixels, or a time column without dates | `--column` |
| Velocities that are wrong | `--positions-only` |

A second header with other columns is refused, and so is a time zone in the row of units. A table that also holds NMEA sentences is read by its columns.

## Tracks with positions only

A camera's tracker often gives only a time, a track and a position. Each row's velocity is then worked out from its track's positions
within 10 s on either side, or else from the nearest within ten minutes. A live table has only the earlier ones, so it loses the first 4 s of each track.
Nothing is taken across a jump, as when the tracker moves an id to another vessel. Vessels that share an id are parted at the jumps between them. Where a track still leaps to and fro its rows are skipped,
and a file with a tenth of such rows is refused. A repeated coordinate is a held fix, and not a stop, if it lasts at most 2.5 times as long as those around it.

## NMEA

**Time.** The best clock dates the stream, and each row's time lies between that clock's readings around it. Other clocks only show how much time passes in between.
A GPS week rollover is mended, and a warning names clocks that disagree. A live source without times gets this machine's, or a base station's if the machine's is unset.
A log without times needs `--start-time`, which also overrules base stations.

**Radar.** A target is placed by the craft's position, heading and motion at the time that the target carries. Each must be under 10 s old, and fresher in a turn.
They come from the best source that is fresh: a gyro or GNSS before a compass, a speed log or an autopilot. A warning names sources that disagree.

- Targets whose bearing and course are both relative are skipped. Set the radar to true vectors.
- Targets with relative vectors are skipped while the craft's own course or speed contradicts its positions, which shows once they are 30 m apart.
- A target within 150 m and 1.5 m/s of an AIS vessel in the same source joins that vessel's track.

## MAVLink

This needs the extra `mavlink`, which `pip install pymavlink` supplies. `feed` only listens, so have the autopilot or its router send these messages.

| Message | Use |
|---|---|
| `AIS_VESSEL` | A measurement, dated back by its age in `tslc`. The autopilot's repeats count once |
| `GLOBAL_POSITION_INT` | The craft's own position, motion and heading, also for a radar that sends NMEA from the same host |
| `SYSTEM_TIME` | The time. Without it, a `.tlog` has its own, and a live source gets this machine's |

On a link with several vehicles, the craft is the one that `--mavlink-system` names. Without that option and without a radar, it is the only one that sends `AIS_VESSEL`. Otherwise no position is used.
Each component's `SYSTEM_TIME` is a clock of its own, and the autopilot's is the best. One that steps into agreement with a log's stamps was set late, and is not used.

## What is checked

Each vessel's successive positions are held against its speeds, its courses and the clock. This finds wrong units, swapped axes, radians,
speeds left at 0, a steady error of 8% or of 5 to 10 degrees ([why](../holding-velocities-to-positions.md)), and a leap of daylight saving. A file with a consistent contradiction is refused, and a doubt gets a warning.
A live radar or table is checked every 10 s, and its rows are skipped while they are wrong. It takes 15 to 40 s to tell. So until its positions have once borne its
velocities out, a source's rows wait on disk for up to 45 s whenever targets appear. They go unchecked if the targets vanish first, or `feed` ends. They wait again after two minutes of silence, and whenever a row's velocity is not that of its vessel's last step ([the check](../one-check-of-live-velocities.md)).

| Input | Result |
|---|---|
| "Not available" values; damaged or over-long messages; stations, buoys, aircraft and beacons; untracked targets; the MMSI in the craft's own `VDO` | Skipped |
| Over 100 m/s, or over 100 km from the area | Skipped |
| The same report twice | Counted once |
| A jump of 300 m beyond what the speeds explain, or an MMSI that two vessels share | A new track |

## What a feed says that it watched

Densities are vessel time over watched time. So `feed` states its watch even when it has no rows, every ten seconds.

| Source | Its water |
|---|---|
| A live radar or camera | A disc about the craft's own position, or `--radar-at`. Its radius is `--range-m`, or else as far as its targets have shown. Without a position, the hull of its targets |
| Live AIS | The squares that the feed [owns](#craft-that-hear-the-same-ais). It learns its own range |
| A log whose craft moves | A disc about each of the craft's positions, likewise |
| Any other file | The hull of its rows, from a scan before its first row to its last. Groups of rows with 4 to 8 km of empty water between them each have their own |

Give `--range-m` for a radar or camera that may see nothing for long, since it otherwise watches only from its first target on.
Give a receiver that moves the craft's own position too, in the same source. Without one it is taken to stand still, and water
that it has left behind reads as empty. The same holds for a table from a sensor that moved.

A quiet hour's rows show little of a sensor's water. So a file also watches the water that its ledger has stated for the nearest hours, if it has rows there, but of fewer than
fifty vessels under way. A series of short files then gives what one long file does, within 4% for New York in half hours. A file that was cropped keeps to its own water, if over a quarter of those vessels
appear or vanish at its edge. An excerpt with fewer, or without ids, passes for quiet hours, and the rest of that water reads as empty. Give it its own `--state-dir`.

A silence is empty water, for up to twelve hours. It is an outage, and not watched, if three vessels under way fall silent together
(for two minutes in a live source; in a file, with no row at all for five, also if they then appear together), or if a live source gives no line at all for 400 s.

Where a file's vessels report every 90 s or less often, each row stands for the time since its vessel's last, up to 1.2 usual intervals, or 2.5 if it holds its velocity. A later row begins a voyage, and stands for one interval at most. A file that shows no interval is one scan. Rows that a fuller file later adds in between stand for no more time. Both need vessels' ids.

A live row is dated by its age, so no clock on the feed's machine matters. If a live source's own times gain over 10 s and a tenth on the clock within half a minute,
it is a replay until they have kept step for as long. Its rows keep those times, and its silences and intervals are read as a file's. Neither a replay, nor a pipe whose rows are dated 15 minutes from now, owns or leaves water.

AIS and other sensors are read apart, and the larger density stands. So a vessel that both see counts once, and a boat without AIS counts too.

## Craft that hear the same AIS

The water is cut into squares of 1,024 m. The feed that hears a square best *owns* it, and sends its reports. The others skip them, and
count them as `in water that another feed owns`. A feed needs no majority, and never waits for another's answer.

| What happens | Result |
|---|---|
| A report comes from a square that no other feed has claimed | It is sent at once |
| Its owner has lost that square's last vessel, has heard none there for 100 s, or hears it less well | This feed takes the square after 20 s and its own wait |
| An owner's craft, feed or receiver falls silent | After 30 s, or up to 60 if that craft has other sources, and its own wait, a neighbour takes the water, and sends the reports that it has kept since |
| The fleet is split, or a craft cannot save | Each side owns the water. Rows and watched time both count twice, so densities stay right |

Each feed's own wait is fixed, and at most 22 s in a fleet of 3 or 114 s in one of 300, so that few take a square together. A feed keeps a
report on its disk until the square's owner has saved a watch by which it listened then, and still heard the square 45 s later. The watch must be [known to be fresh](../bugs/a-stale-watch-vouches.md). One that is told to stop trusts
such an owner up to its last known batch, and sends the rest.

`measurements` therefore counts the rows that were saved, and not the distinct reports that were broadcast. It lacks the reports that only a
neighbour heard in an owner's square, and it has some twice wherever water changes hands. Each live row stands for the time since its vessel's last
report, up to two minutes or its usual interval, so `vessels` and `density` depend on neither.

For its first half minute a receiver watches only the squares that have vessels. Where many start together in sparse traffic, `vessels` is 3 to 6% high after ten minutes, and then falls. In busy traffic, receivers that roam read up to 9% low.

Of two feeds on one machine that read the same radar for one fleet, only the first sends its targets, and the other says so. A feed that has never met a craft records them, and drops those that a feed of the same fleet took once it has.

[The journal](../owned-water.md) has what that costs, and how it was measured.

## Feeding a file again

A ledger knows a row by its vessel, time and position, and also by the text that leads up to it. A radar's target is known by its time and position alone. So it sends only the new rows of a file
that was renamed, packed, saved anew, read with other options, cut short or grown, even from half a line. It grows by about 60 bytes for
each row that it sends. One file is fed from a ledger at a time: another waits its turn, for up to `--patience`. `--again` counts all rows once more. A radar's count as a second sensor's, and AIS that is on the map stands for no more time.

A ledger's AIS files are one sensor's: two files of the same hours add their vessels up, and a vessel that is in both counts once. Their water may overlap in any way. Two radars' files of the same hours
and water are two sensors', and are averaged.

**From another account or machine,** a file is refused if any of its new rows lie in the hours and the water of a file that another
ledger has fed. Feed it with that ledger, or give `--as-new` if they are other rows. All that a fleet had measured before batches stated
their watch counts as such a file, but for the late rows of a file that this ledger fed then. So do the hours that a copy of this ledger has stated. The craft can only refuse what they know of: two ledgers that feed one file at the same moment through different craft, or on two sides
of a partition, count its rows twice. Its watched time then counts twice too, so densities stay right.

**After a restore of every craft,** feed again what was fed since the copies were made. The ledger keeps each batch with its token, and at each run asks
which of the file's batches, and of those that stated its hours, the fleet does not count. It repeats those under their old calls, and whole, even if the file now has only a part of one.
So they count once, also if a newer disk turns up later. Those that were discarded are only counted.

Any craft can tell, so one that is merely off holds nothing up. But a lost batch can go only to its own craft, or to any other once that is retired.
`feed` sends the rest, waits for it, and then exits 1.

A batch for which an old ledger has no rows needs a file that has it whole. Any other is refused, and names the file.
