# The reading side: clients, questions, exports and the page, at 933a28e2

`./run SCRIPT [CASE] [--control]` runs one in a private network, on three or six real craft. Most take 10 to 30 s; 11 and 12 take one to three minutes. Outputs are in `out/`.
**Every find showed in 2 runs of 2, with the same seed, and its control passed in one.** None needs a fault. No saved batch was lost or counted twice. Causes come from reading; no fix was tried.
`[a, b]` is the answer's own 95% margin. The last column is one run on craft of 0.7.0.

|#|Script|What happens, with figures|Promise|Cause (file and function)|Control|0.7.0|
|---|---|---|---|---|---|---|
|1|`left_water_stays_fresh.py move`, `range`|A boat with a 4 km radar shifts station by 1.8 km, or a range drops from 12 to 10.2 km. All is stated truly. Three hours later the water left behind was **"last watched" 0 s ago**. Its steady lane is dormant, `--since` calls it closed, and its gate reads **0 [0, 0.65] for 60**, with `watched` 1. With `range`, all time reads 30 [23, 38]. Known issues has only "a roaming craft's path".|7E12, 7E3, 7G7, 7Q11|`publish/merging.py` `Kept.extend`: a watch within `MOVED` or `RANGE_CHANGE` goes into the old stay, however long it lasts.|A larger change: 60, "3 h ago"|Same|
|2|`gained_water_stays_unwatched.py move`, `range`|The reverse, after two days. A newly seen lane is listed, with 7,200 rows of two hours. Its gate says **"No sensor has watched this water"**: 0 for 60.|7E4, 7Q8|The same.|60.1|Same|
|3|`at_counts_unwatched_part.py`|A gate spans a daytime camera's lane and a radar's empty water. For 03:30 each part reads 0, and the whole **29.9 [9.4, 58] for 0**. The zone has 2.75, and the exported grid 0. Of the kind of `at_gives_unwatched_hours_as_known`.|7Q9, 7Q10: "cover only that part"|`questions/counting.py` `_Count`: one `watched > 0` for all cells.|0.16|Same figure|
|4|`match_flags_morning_ferries.py`|After a week that ends on Sunday, plain `match` of Monday lists **all 32 weekday ferries**, of 177 voyages, the rarest at 7e-10. `--period all` lists none.|7Q6, 7Q7|`questions/matching.py` `Evidence`: misfit uses only the present's candidates, and a dormant lane has none.|0 of 177|Same|
|5|`glimpse_gets_a_narrow_margin.py` [`--hit`]|A gate spans a lane watched for two days and a channel seen for 20 s: **57 [45, 74], or 6.1 [4.8, 8.0], for 12**, with `watched` 0.95. The channel alone says [0, 797]. Zones too.|7Q9|`_Count.total` pools passes and watched time over the whole line.|12.1|Same|
|6|`wide_ids_leave_the_map.py`|`track` is a list of unsigned 64-bit hashes. All is `saved`, but **3,436 of 7,200 rows go to `other`: 10.5 vessels for 20**. `forecast` of 20 vessels gives 14, none under its own id. Only numpy's cast warns.|7F1, 7Q4|`client/_arrays.py` `_tracks`: `np.asarray` makes floats, and the cast gives -2^63, which is `ONLY_COUNTED`.|A uint64 array: 20.0|Same|
|7|`winding_river_reads_low.py`|A river of 60 m has bends of 300 m, and its coastline is given. Gates "from bank to bank" read a **median of 8.4, and down to 6.1 [4.3, 8.1], for 12**. 25 of 70 margins hold. Gates that reach over the land are right.|7Q8, 7Q9, 7E2|`counting.py` `_samples`: a cell's straight sample spills over the banks.|Straight: 70 of 70|Same|
|8|`new_route_is_not_usual.py`|A ferry has run steadily for the last 4 of 21 watched days. `at` gives **2.9 [0.9, 4.95] for 6**. The shrinking is meant, but the margin does not allow for it.|7Q9, 7Q10|`present/__init__.py` `_habitual`; `other_rates` has no reading of the route's own life.|5.8|**6.2: worse now**|
|9|`grid_counts_twice_under_a_camera.py`|Under a camera in a radar's water, `/v1/density` has **1.42 vessels, the zone 0.94**, and the truth 0.92. Exports and the page use that call.|7E7; export.md: cells add up to a zone|`questions/grid.py` `shares` lacks the zone's `_Slices`.|0.87 both|The zone was wrong|
|10|`exports.py pattern`|`export --pattern ID` has every lane's `density`: **22 vessels for 2**.|7G1|`export/source.py` `grid` filters only candidates.|2.0|Not run|
|10b|`exports.py beyond`|A lane lies 1.5 km outside the area. The default grid has **9.1 of its 20 vessels**. With `--coarse`, a step of 2 km, it has none (one run).|7G3|`gis.py` `axes`: `np.trunc` rounds inwards.|20.0|Not run|
|11|`outlines_time_out_the_commands.py`|Six boats state outlines of 32 corners for four hours. 10,000 points take 6.7 s, and 200 x 200 cells 8.6 s. `Operator.velocity` and `export` of a PNG **fail**, and the command cannot wait longer. Other cores were busy.|7F5, 7G1, 7L4, 7L7|`publish/stays.py` `_in_polygons`; nothing is sent while solving, and the client waits 5 s.|Discs: 0.5 s|Not run|
|12|`velocity_grid_takes_gigabytes.py`|`Operator.velocity` of 400 x 400 points in New York takes **3.8 GB** in the client (one run), and gives `MemoryError` under 2 GB.|7F5|`_operator.py` `read_one_map` keeps all decoded replies, and `Velocities` all `parts`.|In strips: 470 MB|Not run|
|13|`page_hour_margins.py`|For one gate and hour, the page's margin is **0 to 36, and `gate --at`'s 0.1 to 1.7**. No clocks had changed.|7G6; questions.md|`static/address.js` asks for January 2024, which `Present.other_rates` gives to `may_have_changed`.|A steady lane: equal|Not run|
|14|`forecast_ignores_true_north.py`|At 70° N, 95 km from the centre, course 000 is forecast as 002.3: **503 m sideways** in 20 minutes, also on a known lane of 120 m.|7Q5|`questions/forecasting.py` `forecast` adds true velocities to x and y. Flow lines correct this.|0 m|Not run|
|15|`patrol_last_watched_is_hours_off.py`|After a patrol of 12 hours, 171 of 2,350 watched points are dated over an hour too late, **by up to 7.6 h**. Close to the known issue of roaming craft (K36).|7G2, 7G7|`exposure.py` `at` gives a merged stay's end to all its water.|One hour: none|Not run|
|16|`commands_give_no_version.py`|`match --json` and `patterns --since --json` have no `version`, `token` or `digest`.|7A9, 7C1|`cli/match.py`; `cli/patterns.py` `_changes`.|Passes|Not run|

## What held (`probes/`, once each)

- Fourteen reads at their limits, in three periods, under 6 GB of address space: all 200. The craft peaked at 388 MB in New York, and 232 MB under patrols. 400 distinct `at` did not grow it.
- On a live map, 20 operators of 25,600 points, 8 of 2,000 forecasts and 6 exports, each group at once, all got answers.
- A craft that was read throughout, and one read only at the end and in reverse order, agreed within 1e-6 on 28 reads.
- Chromium, on the date line, in another zone and locale: its gate equals the command's, and its CSV and GeoJSON the exports. NetCDF sums to the CSV. It followed a discard, a new key and a paused craft.
- Of 900 random gates and zones on straight lanes, 93% of the margins held. Small ones at a lane's edge miss most often.
- A live sensor two hours ahead was corrected within two minutes.

## Leads

- In that sensor's first 20 s, `export --layer water` called the other's live water "over 1 h old".
- 10,000 points in New York's busiest water took 5 to 6 s on shared cores, which is past the client's wait.
- About 200 batches that each state 16,384 squares had probably not all been saved after three minutes. Not traced.
- Only read: `match` joins its calls without `hold`. `watch("name")` splits the name into letters, and stays silent. NetCDF says `period` "present" under `--at`. `patterns` says "No patterns yet" when all are dormant. `AsyncSensor` drops a masked array's mask.
- **Not tried:** a storm of kills and cuts (an earlier tester ran one), `feed`'s readers, finds 1 and 2 through `feed` or with polygons, TLS, and radios.
