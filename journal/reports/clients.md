# Clients, the HTTP API and `feed`, at eb976789

`./run SCRIPT [CASE] [--control]` runs one in a private network, on three real craft. `rig.py` is `bugs/feeder/rig.py`. File cases take 10 to 30 s, and live ones 1 to 4 minutes.
**Every find showed in 2 runs of 2, and its control passed in one.** All inputs are made up. No batch that a craft had saved was lost.

|Script|What happens, with figures|Promise|Cause (file and function)|Control|
|---|---|---|---|---|
|`other_fleet_takes_backlog.py`|One account feeds two fleets from pipes, with one `--state-dir`. B's feeder, which has met B before, runs while its craft is off, and says that 201 rows "go out at the next start". **A counts them, and B never gets them.**|7F17, 7F18|`feeder/backlog.py` `Label.inherits`: without a fleet's id, an equal URL (`-`) suffices. `relay.py` reads the last fleet's id, but leaves it out of the label.|A folder each: exact|
|`live_radar_taken_for_ais.py`|A tracker's piped table has the columns `SOG` and `COG`. Another craft's AIS feeder owns that water. **0 of 1,202** rows of boats without AIS are saved; `vessels` is 10 for 30. They are listed as left to other craft.|7E7, 7F8|`readers/table.py` `Table.__init__` guesses `is_ais` from a column's name. No option says otherwise.|`speed_kn`, `course`: all, 29.3|
|`tables.py two-radars`, `radar-and-ais`|The same guess in files: **40 vessels for 20**, and a gate of 180 [138, 347] for 93. No warning.|7F21, 7E7|The same; `delivery.py` `_source`.|20.0|
|`short_sortie_passes_for_standing.py`|A log of ten hours has own positions, and one sortie of 24 minutes. The far lane counts as watched for 35,340 s, for 700. **Its gate reads 1.9 [1.1, 3.1] for 93.** No warning.|7E3; `feeding.md`: a log from a craft that moves|`feeder/watches.py` `stretches`: a craft moves only if the 0.95 quantile of its fixes does.|40 minutes: 94.6|
|`radar_trial_never_ends.py`|A radar tracks three anchored boats, and one shows 1.5 kn for a sweep each 30 s. After 150 s **nothing is saved: not 182 targets, nor 1,502 AIS reports** of that source. No cause is given. The rows wait on disk.|7F11 (45 s), 7F17|`readers/motion.py` `LiveMotion.judge` reopens the trial at each first motion in 12 s, and nothing proves it.|1.2 kn: 1,678 saved|
|`one_bad_target_silences_tracker.py`|One target of 21 has speed 0 while it moves, for 60 s. The others, at 3.5 kn, are right. Three minutes later all is still skipped: **0 of 401** rows.|7F11: "while they are wrong"|`LiveMotion.judge`: `is_wrong` clears only by legs, and slow vessels give none.|5 kn: 401|
|`live_table_counts_repeats.py`|A poller pipes overlapping windows of an AIS table. Identical rows count again: **1,400 for 380, and 74 to 81 vessels for 20.**|7F12|`readers/live_table.py` `rows` has no check for repeats, as files and NMEA have. The weights are those of `two_clocks_multiply_vessels`.|As NMEA: 380, 20.3|
|`clients.py resume`|`AsyncSensor` gives an invalid batch's call to the next batch. A caller that has recorded calls but not receipts crashes, and resumes both: **260 rows are called `saved`, and the fleet has 10.**|7F6|`client/_sensor.py` `_follow`, `feed.last -= 1`: `before_send` gets one call for two batches.|Valid batches: exact|
|`cut_log_doubles_echoes.py`|A log of AIS and radar, with no `L` sentence, loses its head and is fed again. **560 rows count twice.**|7F20|`readers/echoes.py` `target`: a target's track, and so its fingerprint, depends on earlier AIS lines. Of the family of `cut_radar_log_counts_twice`, with another cause.|No echoes: none|
|`tables.py slow-vessels`|Swapped `vx` and `vy` are saved with no word, for vessels at 3.5 kn: **course 0 for 90.**|7F10|`Motion.add`: a leg ends at the first row after 15 s, and must be 30 m long.|10 kn: refused|
|`tables.py busy-tracker`|The same, at 10 kn, for 60 vessels at 30 frames a second: 216,000 wrong rows.|7F10|`files.py` `_gather`: legs are sought within each block of 1 MB, which here spans under 15 s.|5 frames: refused|
|`tables.py later-fault`|The axes are swapped in a file's last 45%. It is saved with no word, and **a false pattern of 8.9 vessels** is listed.|7F10, at its edge|`Motion.check` takes medians over the whole file. Only read: it also stops after 100,000 legs.|All of it: refused|
|`tables.py signed-cog`|A radar's `COG` runs from -180 to 180. The lesser lane is saved with **course 320 for 270**, with no word.|7F10|`Table._courses` adds 409.6 by the guess `is_ais`; the median hides it.|270|
|`tables.py north-is-360`|A radar writes north as 360. **627 of 4,800** rows of a lane due north are saved, and `vessels` is 7 for 20. The rest are "course not available", with exit 0. `Sensor` and `TTM` take 360.|7F8, 7F12|`Table._reports` applies `ais.is_course` to every table.|4,800; 20.0|
|`tables.py seconds-of-day`|`timestamp` is seconds since midnight. An hour from 14:00 is saved as **2037 to 2047**, with no warning.|7F10|`_times.py` `numeric_format` takes 30,000 to 80,000 for a spreadsheet's days, even in the future.|Right date|
|`first_row_latches_live_table.py`|A live table's first row has no time. All **301** later rows, in Unix ms, are skipped as unreadable, with exit 0.|7F8, 7F12|`LiveTable._settle` fixes the format by a row that shows none.|As second row: all|
|`restart_loses_piped_table.py`|A feeder of a table on a named pipe is killed and run again. It reads and drops all later rows: **109 of 535**, exit 0.|7F18; "run the same command again"|`LiveTable.claims`: the header is kept only in memory.|NMEA: all|
|`tls_bursts_ratchet_memory.py`|1,500 callers at once ask `/healthz` over TLS, and leave. The craft grows with each burst: 83, 185, 255 ... **520 MB after twelve**, and holds that with no connection open. The growth slows. Bursts of up to 2,600 bare connects reached 740 MB (once).|7D6, 7L9, at their edge|Not traced. Probably uvloop's buffer for each TLS connection, which `host/memory.py` `keep_for_reuse` puts on the heap. Only `Views._forget` was seen to trim it.|No TLS: 100 MB|
|`clients.py moored`|A vessel has lain still for 15 minutes, with SOG 0 and COG 360. `forecast --file` **sails it on for 3 km** from its last moving report.|7Q5|`Table._reports` skips rows at rest that have no course, and `cli/_reading.py` `vessels` does not say so.|0 m|
|`clients.py warnings`|`forecast --file` hides the warning "speeds are 3 times what the positions show": 9,258 m for 3,087.|7F10|`cli/_reading.py` `vessels` drops `skipped`. `match` uses it too.|Right speeds|
|`clients.py versions`|One `Operator.forecast` of 6,000 equal vessels has three answers under one `version` and `digest`. Some are of the empty map, 2.7 km off. (A lead of `serving`.)|7C1, 7C7, 7Q4|`client/_operator.py` `_of_vessels` uses no `hold`.|1,000 vessels|
|`clients.py finished`|`Operator.watch([receipt.stream])` yields nothing (12 s) for a saved batch, once its craft has rebooted twice. (A lead of `serving`.)|7C8, at its edge|`_operator.py` `_Event` drops `finished`.|At once|
|`send_forgets_wait_for_room.py`|With `max_queue=2`, and the craft off for 22 s, `send` dates rows with `age_s` **23 to 24 s late**. The default queue would need over 204,800 rows.|7E10|`AsyncSensor.put` starts a batch's ageing only once it has room.|-1 s|

## What held

- `storm.py`, three runs of 150 s over TLS: five `AsyncSensor`s with 5% invalid batches, and four watching operators, under 47 kills, pauses and cuts. All 8,026 saved batches' rows were counted exactly at all five craft. None of 2,614 reads went backwards, or missed an event or a token.
- TLS: exactly 512 event streams and then 429, twice. All got the last event. Connections stopped at 2,000, and no descriptor leaked. 40,000 connections one at a time, good and failed, cost 2 MB.
- `Sensor.send` of twelve hours under one `watch` gave the same `vessels` as a watch for each batch, with and without `age_s` and ids.
- A file of 115,200 rows, with a craft off or killed midway: an exact count, and `vessels` within 4%.

## Leads

- Seen once: past 2,000 connections, 436 of 512 live event streams were broken while newer idle connections stayed. That is the documented "oldest first".
- Only read, from here on. An AIS table with neither an MMSI nor `SOG` passes for a radar's, so two files of different vessels are averaged.
- A moving craft's log with fixes over 60 s apart loses its quiet time (`watches.py`, `_FIX_S`).
- A live table with month-first dates that starts on 12/12 latches day-first, and skips all rows from midnight.
- A file whose first 1 MB has no ids loses its `track` column. Cut later, its rows would have other fingerprints.
- `Sensor` always cuts at 200 rows, so a craft with a smaller `--max-rows` calls all invalid. `?skip=True`, as `requests` writes it, is not taken for `true`.
- Not tried: radios, serial ports, multicast and TCP sources.

## One change of rule for each family

- **AIS or not:** decide by ids that are MMSIs, or by an option.
- **Motion:** make legs by distance, across blocks, and judge by vessel and by stretch of time. Bound each row's wait, and let a verdict lapse with its evidence.
- **Live tables:** give them the file's check for repeats, keep the header on disk, and settle a format only on a readable value.
- **Backlogs:** label one with the fleet last met, and never inherit by the source's name alone.
- **Calls:** never give a recorded call to a second batch.
