# Blind sensors and a pipe's first second, at df8bb7a7

An independent model tested `feed` and the Python `Sensor` on three to five real craft, in a private network on a busy machine.
The traffic is made up: one lane of **120 vessels an hour**, with 13.3 in its zone. A figure is its gate for all time, and `[a, b]` is the answer's own 95% margin.
**Every find showed in 2 runs of 2, and its control passed in one.** The last column is one run. Causes come from reading, and no fix was tried.
No batch that a craft had saved was lost. Every file was fed with exit 0 and no warning.

|#|Script|What happens|Promise|Cause|Control|0.7.0|
|---|---|---|---|---|---|---|
|1|`first_second.py`|A named pipe's feeder is started after 15 s off, and gets `SIGTERM` half a second after it says "Reading". All that had queued in the pipe is lost: **142 of 311 reports are counted**. Nothing says so, and the next run exits 0. `SIGKILL` does the same (once).|7F18|`readers/ports.py` `Pipe.is_live` drains the pipe into a temporary file for a second, before there is a backlog or a signal handler.|Stopped after 4 s: all|Same|
|2|`logs.py tail`|A patrol's log has an hour of radar, and then three of GPS alone. The lane reads **0 [0, 1.2] for the present**, and 32. So it does with AIS, and three such hours at the start give 31 (once each).|7F14|`feeder/watches.py` `_outages` looks only between the first and last row, but `stretches` watches from the first fix to the last.|Those hours in the middle: 120|Same|
|3|`live.py gyro`, `vectors`, `standby`|A live radar loses its heading, is set to relative vectors, or is in standby and still sends `OSD`. After two minutes its water is stated as watched and empty. After 225 s the zone has **3.4 to 6.4**. In the first two cases the feeder itself skips the targets, and says so.|7F14, 7E4|`readers/nmea.py` counts `OSD` and skipped `TTM` in `radar_lines`. `Vigil._watches_silence` lets `runs` overrule twenty vessels that fell silent together.|No fault, or a silent radar: 13.4, 13.5|Same; `vectors` not run|
|4|`logs.py fused`|One tracker's table lists each vessel once, by its MMSI if it has one. With half of each kind, it reads **60 [42, 81]**. So does a live pipe (once).|7E3|`readers/table.py` `_by_ais` decides by row. The halves become two sensors, and the larger stands.|`--no-ais`: 120|**120: worse now**|
|5|`logs.py gaps`|A file's sensor is off for 4.5 minutes in each 6: **30 [22, 39]**. For 2.5 in each 4 it is 61 (once).|7F14|`_OUTAGE_S` is 300 s, but a row pays for at most 120. A gap between the two is watched, and has no vessels.|Off for 6 minutes: 114|Same|
|6|`more.py station-down`|A table has two stations 15 km apart, and one fails after an hour of four. Its lane reads **0 [0, 1.0] for the present**, and 31.|7F14|Each group of rows has its own water, but outages are found for the whole file.|A file each: 124|Same|
|7|`more.py gps-late`|A sailing boat's AIS log lacks fixes for its first 20 minutes of four hours. A lane that it passed only with good fixes reads **51 [39, 64]**.|7E3|`stretches` measures the range from interpolated positions, also where there is no fix. That widens every disc.|125|Same|
|8|`logs.py echo`|A plotter repeats each `TTM` under its own talker. Rows count twice, and the gate reads **236 [177, 303]**. So it does over UDP (once).|7F12, 7E7|The talker is part of the key in `Heard.check`, and of the track.|The same talker: 118|Same|
|9|`logs.py sparse-fixes`|A moving craft logs a fix each two minutes. An hourly ferry reads **4.2 [2.1, 7.9] for 1**. This was a lead of [clients](clients.md).|7F14|A silence longer than `_FIX_S` is not watched, so only the times with a vessel are.|Each 10 s: 0.96|Same|
|10|`more.py stray-time`|Four rows of a busy hour's 7,200 are misdated by five to eight hours: **0.6 for the present**, and 23.|7F14, at its edge|One lone row ends an outage, so the time between two strays is watched.|117|Same|
|11|`duration.py`|A `watch` has a pandas `Timedelta` as its `seconds`. `Sensor.send` raises `RecursionError`.|7F5|`client/_http.py` `_plain` gives the object back to the encoder.|A number: saved|Not run|

Finds 2, 3, 5, 6 and 10 are of one kind. `feeding.md` says that it is an outage if three vessels under way fall silent together. In each, twenty did, and the silence counted as empty water.

## What held (once each)

- Five live sources for 220 s, under 18 kills, pauses and cuts of craft and feeders: two named pipes, TCP with hang-ups, a virtual serial port and a `Sensor`. All five craft counted exactly 8,800 rows. Zones were within 4%, but 11% high for the TCP radar, whose feeder was paused twice.
- `tail -n +1 -f` of half an hour and then live lines, stopped and run again, as AIS, radar and two tables: exactly 39,200 rows. Zones were within 4%, but the radar's was 14% high for the present.
- A patrol's log in files of ten minutes, and two patrols' logs joined by `cat`: within their margins.
- `Sensor` with a shuffled frame, categorical ids, nullable columns, and numpy's dates and durations in its `watch`.

## Leads

- A live table whose courses go blank read 9.0 for 13.3 (once). It is probably find 3.
- Two radars with the same range of target numbers and `--join-senders` gave the right vessels, but 400 of 4,400 rows were skipped at the start, with a warning that blames the clock (once). They share one decoder, and so their track ids.
- `Sensor` takes a `track` of -1, which `feed` skips, for one vessel: 5 for 120. MMSIs as `float32` gave 6 (once each).
- A `datetime.timedelta` as a watch's `seconds` makes the rows `invalid`, though numpy's duration is taken.
- Only read: random ids of nine digits should split a table as in find 4. A pipe that ends within a second is a file, so no later live feeder sends its unsaved rows.
- **Not tried:** MAVLink, multicast, TLS, radios, restores, discards, shared AIS, and `Operator` under faults.
