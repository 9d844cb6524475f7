# The fixes of overlapping sensors and of questions

`./run new|old SCRIPT [--control]`; old is 933a28e2 (0.7.0 was not compared). Logs lie beside the scripts. Figures are a gate's vessels an hour.

|#|Script|Truth|933a28e2|Now|Control|Runs|Promise|Cause|
|---|---|---|---|---|---|---|---|---|
|1|partial_overlap: two radars without watch; gate 250 m outside their overlap|60|62|30 [22,39]|50 to 65|3|7E3, 7Q8|`assumed._united` adds both stations' times beyond the overlap: `watched_s` is doubled there. Inside it is mended (123 to 61)|
|2|weak_sensor_halves_a_lane: a second craft sees one vessel in ten|60|67|34 [25,44]|61|3 (one at 1 in 5)|7E3, 7E7|`repeats.among` is one bit a pair, so a subset is a full repeat|
|3|ten_minutes_rewrite_history: vessels shared out for 4 h, repeated in the last 10 min|60|65|33 [25,42]|60|2|7E3|That bit has no time|
|4|gate_before_a_berth: unwatched water between three sensors; gate 300 m before the berth|60|61|33 [5,62]|60|3|7Q8, 7E3|`counting._across_gaps_s` takes unwatched length for gaps between scans. At 150 m: 17 [0,52], was 51|
|5|two_paces_without_ids: thin lane each 2 s, busy one each 6 s, one source|30|30.5|89 [55,139]; `--apart` 61|31|3|7E3|`turns.made_up` raises faster rows to the majority's turn|

Causes are from reading the code, not from patched builds.

## Worse, but admitted in the journal or a trade (one run each)
- weekend_regatta_becomes_daily: Wednesday noon 5.3 [1.6,9.1] for 0; was 0.
- utc_route_moves_with_ferries: a route on UTC moves with the ferries: 0.8 [0,2.7] for 3; was 2.5. With that route at 6 an hour, the ferries had not moved after three days.
- lane_on_a_sector_border: 40 m of overlap gives 44 for 60; was 88.
- patrol_last_watched: points dated over an hour too old rose from 0.2% to 3.6%; too new fell from 6.2% to 3.3%.

## Wrong before and now (one run each)
radars2.py, last line: no ids, reports each 3 s with times cut to 6 s: 248 for 120.

## Held
Unnamed sensors that share ids (0.4 became 122 for 120); part-time sensors' hours (better); hovering boats; radars with misses, rounded times or a change of pace;
GPS glitches and echoed AIS; random reports in 500 m of water (better, 47 for 60). New York week: 51 busy gates within 20% of before. `match`, `patterns` and three exports run (contents not checked).

## Second reading
The fixers had left no notes, so I read the changed assertions of their commits. test_crowded_lanes, test_usual and test_water are as strict or stricter.
lab/sums.py gains an independent bound, but copies the model's two new rules. test_map.py's `eventually` is looser in time only, but its "does not show" now passes on any three clean frames.
test_crowds_of_callers now counts at sweeps. I reviewed no proof of impossibility.

## Not tried
Clock votes (lead: if every sensor is always over 90 s late, nobody votes and an unset clock stays wrong); the page in a browser; coastlines; forecasts; shrinking watches; long reads in the client.

## Rerun at 60c8b8f8 (13:30; *--last.log; once each, no new variants)
All five pass: 54, 61, 63, 60, 30.5. So do the regatta and the UTC route. Still wrong: lane_on_a_sector_border, 44 [33,56] for 60; radars2's last line, 248 for 120.

The notes on questions came by then. Their changed tests: test_sparse_files, test_changes, test_asking, test_finding, test_fleet_view and test_crowds_of_callers are as strict or stricter.
test_forecasts keeps its limits, and the equator suits traffic that takes y for north; those cases no longer exercise the turn.
