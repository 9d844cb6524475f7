# Feeds, clients, exports and the page, at 30935baa

An independent model tested these on three or six real craft, in a private network on a busy machine. Traffic is made up, with a known truth, unless it is New York's week.
**Every find showed in 2 runs of 2, with the same seed, and its control passed in one.** None needs a fault. No saved row was lost.
Causes come from reading, but for one profile; no fix was tried. `[a, b]` is the answer's own 95% margin. The last column is one run of 0.7.0. The *goals* are those under [The five goals](#the-five-goals-of-the-reading-side).

|#|Script|What happens, with figures|Promise|Cause (file and function)|Control|0.7.0|
|---|---|---|---|---|---|---|
|1|`hourly_files_skip_quiet_time.py`|A ferry sails for 20 minutes of each hour. Eight hourly files share a ledger. The gate reads **3.0 [1.4, 6.0] for 1**.|7F21, 7F14, 7E3|`feeder/watches.py` `stretches` watches a file from its first row to its last, as `feeding.md` says. So no file states the quiet time between two.|One file: 1.09|Same|
|2|`two_pipes_are_one_sensor.py same`|Two trackers of one craft see one lane, and each is piped to `feed -` with one ledger: **81 vessels for 40**.|7E7|`feeder/relay.py` `_name` gives both one `source`, so their watch counts once and their rows twice.|A ledger each: 40.6|Same|
|3|`tiles.py ais 3000`|A lane comes as two adjoining tiles, with one ledger. Gates at the seam, and 200 and 400 m on, read **3, 9 and 47 for 30**. The first and last miss their margins. With tiles of 1,500 m, two points have a `watched_s` of 1 or 2, for 7,200 (one run).|7Q8, 7F21|One craft states the first tile's shore of 300 m. The second tile's rows in that strip go to another. Probably `questions/sample.py` `_own_shares` then moves them out of it.|One file, or one craft: 29 to 32|**28 to 31: worse now**|
|3b|`tiles.py radar 3000`|The same for a radar: **16 for 30**, outside its margin.|7Q8|Both tiles' shores count as watched (`shapes.around`).|29 to 32|20|
|4|`clock_seconds_off_doubles_vessels.py`|A live `Sensor` is used as in `client.md`, and its rows' clock is 20 s off either way: **3.8 to 4.0 vessels for 2.2**. At 5 s off it is 12% high, and at 60 s 45%. Its water is empty for 20 s in 40, which is near the worst case. Known issues has only several wrong clocks at once.|7E9, 7E11|A watch with rows is dated by them, and an empty one by its arrival. `publish/dates.py` `Clock.date` corrects no small lag, so watches overlap, and count once.|A right clock, `age_s`, or two hours off: exact|Same|
|5a|`page_and_export_ages.py`|A file is dated a month ahead, and `feed` gives no warning. `export --layer water` then calls water that was watched until now **"over 1 d old"**.|7G2, 7L2|`export/water.py` `bands` counts from the newest date. The page clips that to the clock.|"fresh"|Same|
|5b|The same|A gate lies in water last watched three days ago. Its panel says **"Now", 59.7 an hour, and no age**. The water is dotted, and a point's panel does give its age.|Goal 5|`static/tallies.js` `counts`; a gate's reply has no date.|Fresh water|No age either|
|5c|The same|Under "Only PATTERN", Density shades **all patterns**.|`map.md`: "That pattern alone"|`static/water.js` sends no `patterns=`.|None picked|Same|
|6|`dear_reads_stall_a_craft.py narrows`|In New York, twenty operators ask one craft for a gate of two points, with pauses of a second. Gates take 7 s. Another's **single point raises `Unavailable`** in two calls of three, and **nobody gets a 429**. The craft had 0.8 to 0.9 of a core.|Goal 2, 7D5, 7A1|That gate takes 0.33 s of CPU, 64% of it in `counting.py` `_sight`. `api/reads.py` `from_map` queues 64 of them on one thread, with no deadline.|Two operators: 0.6 s|**0.04 s of CPU, and all answered within 0.9 s: worse now**|

Find 6 has other forms, each run once with twenty operators, and none with a 429. A gate of 32 points takes 3.6 s of CPU, and eight calls failed after 65 s. Zones of 256 corners took 6 s. An hour's lines and densities, as the page asks for them, took 30 s.

One more is of a known kind, the water near a roaming craft's path. A disc of 2 km drifts at 1.2 kn for three hours. Water that it has left is dated 41 minutes late, and its gate reads 43 for 60 in the present, within its margin. 0.7.0 does the same.

## The five goals of the reading side

|Goal|Verdict|
|---|---|
|1. Memory is bounded|Not settled: the manual gives measurements and no bound, and no cap was set. Ten reads at their limits, in turn, peaked at 364 MB. Seventy of each at once peaked at 540 MB.|
|2. Overload brings answers or a quick 429, and no 500|**Fails** (6). Under those 700, no zone, density or flows was answered in 150 s, and a 429 took up to 29 s. All 129 saves went through, the slowest in 15 s. 900 odd questions gave no 500 or traceback, but a few numeric warnings in the log.|
|3. Grids add up, and exports are as the manual says|New York's CSV is within 0.2% of the zone at steps of 0.5 to 20 km, for all time and for an hour. But see 5a.|
|4. Ids, proxies and calls|Events passed a default nginx at once, and `shape=columns` answers. Ids and names were not tried.|
|5. Nothing old is shown as current|Holds where tried, but for 5b.|

## The page's earlier faults

All 93 cases of `tests/map` pass with `CI=true`; without it, 72 are skipped. The tests of causes below pass too. Each of the sixteen faults is mended, and has a test. Names are shortened.

|Fault|Test|Also seen on real craft|
|---|---|---|
|M1, a click doubles a gate|`a_finished_gate_grows_only_when_it_is_extended`|0.96 and 0.99, before and after|
|M2, another hour's figures|`no_figure_of_another_hour_stands_beside_the_slider`||
|M3, a weekday ferry|`a_weekday_ferry_is_still_usual_after_its_weekend`|1.2 [0.4, 2.3] each way, where about 2 was expected|
|M4, an hour's speeds|`speeds_follow_the_hour`, `the_list_the_lines_and_a_files_name_follow_the_hour`|Speeds change with the hour; see the leads|
|M5, a forecast's other times|`a_path_and_its_chance_depend_on_no_other_time`|0 of 40 differ|
|M6, what was typed|`a_dropped_vessel_keeps_what_was_typed`||
|M7, a route at night|`each_direction_has_its_own_hours`, of the cause: its routes run three hours a day||
|M8, an unwatched hour|`an_hour_that_nobody_watched_is_not_watched`|"Not watched" and "?"|
|M9, the panel's period|`a_panel_that_covers_the_periods_buttons_names_its_period`||
|M10, a margin under 0|`a_course_that_is_not_known_is_not_given`||
|M11, water during an outage|`water_beyond_the_last_reply_is_not_plain`|"Cannot be read", after a kill|
|M12, quiet water|`quiet_water_is_live_and_a_dead_sensor_is_named`||
|M13 and M14, ages|`ages_go_by_the_crafts_clock_and_grow`|The age grew after a kill|
|M15, a stopped sensor|`a_watch_without_rows_makes_a_stopped_sensors_water_stale`||
|M16, the banner|`a_closed_notice_returns_when_more_craft_are_lost`|It returned after two more kills|

## What held (once each)

- Files with one ledger: in reverse order, six overlapping ones at once, parts and then the whole, and alternate scans. Rows were exact. Vessels were within 2%, but up to 11% high for alternate scans.
- Slow pipes in order of time, by vessel, newest first, and with their hours swapped: exact rows, and vessels within 3%.
- Eight live feeders on one ledger, as AIS and as radars. Their clocks were right, ten minutes or two hours ahead, 1,024 weeks behind, or stepped midway. Rows were exact, dates within a second, and gates within 11%.
- Stated watches that shrink, grow, alternate, swing, slide or pan, as discs, polygons and squares: gates within 8%.
- Odd addresses gave the page no script error.

## Leads

- Two slow pipes of the same rows at once counted 2,540 for 2,400. That is close to the known issue of a pipe beside its file.
- One of New York's patterns has a `speed_m_s` of 5.8, and its lines a median of 8.9, in the present as at an hour. They may only be weighed differently.
- At an unwatched hour, a point's panel says that its figures "come from the water nearby". They come from other hours.
- Water that is dated ahead was "last watched 0 s ago".
- Only read: a live radar without `--range-m` is slow to forget its range, so water should read as empty after the range is turned down.
- **Not tried:** a storm of kills and cuts, slow readers, the earlier scripts on serving, the date line, the page's smaller faults one by one, TLS beyond its test, and radios.
