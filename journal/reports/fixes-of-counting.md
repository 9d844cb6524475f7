# The fixes of counting, at 458154cf
Run: `./run new|old SCRIPT [--control]`. All are on real craft. Each find failed at least twice, and its control passed once. 0.7.0 ran once.

|#|Script|What happens|0.7.0|Promise|Cause (from reading; no fix tried)|
|---|---|---|---|---|---|
|1|many_sources_stop_learning|After 460 source names of 21 AIS squares on one craft, folds raise, and all later rows go to `other` (2,387 of 2,387), also after `--restart`.|0 in `other`|7B5|`merging._crowded`: 3,800 + 64 + up to 512 stays exceed a body's 4,096.|
|2|flotilla_after_a_quiet_watch|A radar states its quiet time with its next rows; six boats appear in one scan: 5.95 [4.7, 7.2] vessels for 0.67. The manual advises empty batches, but allows a day's `seconds`.|0.66|7E3|`Pace.look`: `at_once` takes `watch.seconds`, though a gap of 20 s is known.|
|3|restated_squares_count_twice|After an outage, one source states the same seconds with two overlapping sets of squares: `watched_s` 18,039 for 9,600; 5.3 vessels for 10.|9.98|7E3|`Stated.add` goes by checksum; `_add_squares`' `room_s` includes old outages.|
|4|upgrade_spreads_a_day_watch_over_the_night|AIS from 10 to 14 h; ten days on 0.7.0, five after. Noon has 6.2 vessels for 4. 02:00 is "watched", with 0.18.|4.01 before, and just after the upgrade|7Q10, 7H14|`Kept._slots_now` spreads an inherited broken stay evenly at its next merge.|
|5|silent_day_sensor|No `watch`, two hours a day. Right at 90 days. At 200, 11:00 has 29.2 vessels for 8, gate 89.5 [28, 151] for 24; the night is watched and empty.|8.02|7Q10|`Union.hourly` spreads spells evenly, which merge beyond 96.|
|6|moving_sensor_with_two_paces|A moving radar scans each 10 s, and follows one target each second: gate 6.2 [2, 18] for 60.|61.2|7E3|`Weigher.weigh` takes `again_s` from kept rows only, so it stays 1 s; `Scene.in_sight` lost 0.7.0's floor of `watch.seconds`.|
|7|wide_day_watch_beside_a_radar|900 squares by day, beside a radar all day: noon's gate 59.7 [19, 101] for 12.|70.8: has it too|7Q10|Stays beyond `TIMED_STAYS` take their stream's hours.|

Minor: swapped_scans_halve_vessels, without ids, gives 8.5 for 12.8. The control gives 11.0 and 0.7.0 20.9; the margin holds.

## Changed tests
|Test|Verdict|
|---|---|
|lab/sums.py|**Weaker in effect.** Its tolerances are the same, but it copies the new `look` and `again_s` rules, bugs included. `checker.py`: it accepts 107,111 s for a true 12,000 (find 2), and 5,427 for 37,800 (find 6). On these, 0.7.0's checker and model agree on the truth. `slow_s` also widens the ceiling for rows without ids by the same faulty look.|
|test_body, test_gossip|As strict; they follow the format. Format 4's codec is no longer fuzzed there.|
|test_migration|Old tests unchanged. The new one has an unbroken watch, and so misses find 4.|
|test_present|Stricter: a second seed.|
|test_stated|As strict: six points for three. The last second now counts as held, on purpose. Not in count's list.|
|test_forecasts, test_times|Stricter: only additions.|
|test_water (a_time_of_the_week), test_asking (every_read_follows_the_hour)|As strict. test_usual covers the unwatched hour in the model.|
|test_water (a_wrong_query)|As strict. `at=noon` became `at=then`, apparently by a rename; `noon` still gives 400.|
|test_water (the_grid_of_densities; 80517055, not count's)|Weaker by itself: the mean within 3%, for each point within 0.01. A new test of each cell against a zone makes up for it.|

## Held
upgrade.py `kill`, `rolling` and `lost` (a lost disk, with a craft off), once each, under load: exact counts, agreement, vessels within 3%. A stopped upgrade, idle, in find 4.
A lost disk under 900 daytime squares. A small camera's gate after a radar's glimpse. 79 random sensors in the model alone (sweep.py) raised nothing.

## Leads
Upgrades on radios or with real feeders; whether `feed` itself makes the batches of 2 and 3; find 4 with a patrol's discs.
A sensor that watches two hours has a gate margin up to 128 for 24 once the clocks may have changed (0.7.0: 41).
Sweep seeds 33 and 62: repeated plots of a slow sensor whose position jitters give 1% of the vessels (62 is new).
