# Crowds of reads, the page, and files as programs save them, at 3b49ca0c and bb4516af

An independent model tested these on three or four real craft, in a private network on a busy machine. Traffic is made up, with a known truth, unless it is New York's week.
**Finds 1 to 11 showed in 2 runs of 2 at 3b49ca0c, and their controls passed in one.** No saved batch was lost or counted twice.
Causes come from reading. The last two columns are one run each. `[a, b]` is the answer's own 95% margin.

|#|Script|What happens, with figures|Promise|Cause|Control|0.7.0|bb4516af|
|---|---|---|---|---|---|---|---|
|1|`crowds.py p500`, `f10@`|In New York, twenty operators each ask for 500 points, with pauses of a second. Each waits 5 to 8 s, **nobody gets a 429, and another's single point raises `Unavailable`**. Behind forecasts of ten vessels with `at`, it takes 4 to 7 s.|7D5, goal 2|`reading/points.py` and `api/questions.py` put "small" reads in no line. Each takes 0.25 to 0.4 s of CPU.|Two operators: 0.7 s|Same|Mended: 429s, and the point within 2.7 s|
|2|`slow_readers.py`|Callers read large forecasts at 2 kB/s. Each that gives way is **logged as a failure, with a traceback**: 14 in a run.|Goal 2|`Downloads.solved` lets its own `TimeoutError` reach the middleware.|None|None, but 716 MB|Mended|
|3|`page_keeps_old_shading.py`|A connection goes dead with a read of the density on it, and the lane is then discarded. After 90 s the page says **"Live", lists no pattern, and still shades 5.1 vessels per km²**.|Goal 5, 7G9|`static/water.js` keeps its last grid while a read hangs, for up to 120 s.|No shading|Not shown: the set-up failed|Mended: "Not read yet"|
|4|`saved_files.py zone`|Times such as `06:30:00 EST-0500` are saved **ten hours early**, with no warning.|7F10|`_times._written`: dateutil gives a named offset the sign of POSIX.|`-0500` alone|Same|Read rightly|
|5|`saved_files.py ampm`|AM or PM has its own column. The afternoon lands on the morning, and a gate reads **12.1 [9.2, 15.4] for 6**.|7F10|Nothing looks for a leap of twelve hours.|6.06|Same|Refused|
|6|`saved_files.py floats`|Two AIS files of other vessels write `track` as `367000001.000000`. They pass for radars, and a gate reads **15 for 30**.|7F21|`_cells.tracks` takes only one zero.|30.9|Same|30.9|
|7|`saved_files.py dummy`|Beside a `date` column, the times carry the date 1970-01-01. **All is saved as 1970.**|7F10|`Table.__init__` drops the `date` column.|Right|Same|Refused|
|8|`saved_files.py year`|`26-Jan-14`, year first, is **taken for 2014**.|7F10|`day_order` sees only digits.|Right|Same|Unchanged, and now in the manual|
|9|`logger_times.py address`, `basic`, `letters`|An NMEA logger that writes `10.1.1.20` before the time is **dated 2001-10-01**. `20260114T060000-0500` loses its offset, and `MSK` passes for UTC.|7F10|`_times._DATE`, `_DIGITS` and `_OF_DAY`.|Right, or refused|Same|Right, right, refused|
|10|`restart_in_mid_line.py iso`|A named pipe's writer ends a write within a line, and the feeder is stopped and run again: **919 rows of 920**. If the rest of the line parses, it is saved as a row.|7F18|`Streams._tails` is only in memory.|920|401, by the lost header|920|
|11|`missing_names.py`|A list of names with NaN, as `to_dict("list")` gives, is saved with the one vessel "nan". `forecast` gives **70 vessels for 139**. Counts stay right.|7F1, 7Q4|`client/_arrays.py` `_tracks`|The frame is refused|Not run|Refused|

## Still open at bb4516af

**A gate of 32 points is one job, of 2.5 to 6 s of CPU in New York.** Twenty operators ask seven kinds of read, and three of them ask for such a gate.
In 3 runs of 3, a 429 took a median of 5 to 7 s, and a single point at worst 4 to 10 s. In one of them the point raised `Unavailable`.
Without those gates, every 429 came within 4.1 s, and the point within 2.2 s (one run). The script is `crowds.py gate32+zone@+density@+flows@+p500+f10@+patterns@`.

## The five goals of the reading side, at bb4516af

The 17 earlier scripts on serving all passed, but were run only at 3b49ca0c.

|Goal|Verdict|
|---|---|
|1. Memory is bounded|Holds where tried. The manual now says under 400 MB. 420 callers of seven costly reads peaked at 361 MB (408 before), and slow readers at 272 MB (345). No cap was set, and 700 callers were not tried.|
|2. Overload brings answers or a quick 429, and no 500|Holds, **but for the long gate above**. Among 420 callers a 429 took a median of about 3 s (5 to 18 before), and at worst 14 s. Every save went through, the slowest in 2.4 s. No 500 or traceback was seen.|
|3. Grids add up, and exports are as the manual says|Holds by the earlier scripts: 4.88 vessels in the zone, NetCDF and CSV, and the date line and a full card are right.|
|4. Ids, proxies and calls|Holds by the earlier scripts. At 3b49ca0c, names, categories and unsigned 64-bit ids came back as given. `shape=columns` was not tried.|
|5. Nothing old is shown as current|Holds where tried, now that 3 is mended. At 3b49ca0c the page was right through a pause, a kill, a discard, a pick and a change of period, and gave old water's age for gates and zones. `status` and the metrics were not compared with it.|

## What held

- `storm.py`, three runs of 150 s at 3b49ca0c: feeders of TCP, UDP, a serial port and a growing file. Craft were killed or paused 38 times, feeders ended 87 times, and sources hung up or were unplugged 21 times. All four craft had the exact count, 137,440 rows in all. Live sources rested before their feeder was ended.
- Callers that hung up while they were queued left no backlog: a point took at most 3 s.
- Eight exports at once, with a live sensor and an open page, all ended within 45 s.
- Frames of pandas and polars were taken, with zones, nullable types, categories and any order, and the count was exact.
- At bb4516af, a radar file's gates 50 m from where its vessels leave read 16 to 27 for 30, against 9 to 19 in 0.7.0. All their margins held, and `vessels` was within 1%.

## Leads

- Seen only through `read_file`, at bb4516af: times such as `2026-01-14T11-30-00` keep 21 misdated rows of 4,800, and `Etc/GMT-1` is two hours off. A second table of another width, joined to the first, is skipped and not refused. A `.tar.gz` loses its first column's name. An MMSI such as `'367000001` is taken for a name.
- Under "Now", the list gives a lane that was last watched three days ago a third of the traffic. Only its tooltip and its water show the age. A forecast there gives no age.
- At an unwatched hour, a point's panel still says that its figures "come from the water nearby".
- `Operator.forecast(frame.to_dict())` raised `IndexError` at 3b49ca0c, which is no `WakemapError`.
- Only read: a pipe's kept half line is joined to whatever comes next, if its writer restarts with no header.
- **Not tried:** TLS, radios, multicast, MAVLink, and a review of the fixes' own tests.
