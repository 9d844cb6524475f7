# Old fleets, power cuts on radios, and connections, at 933a28e2

Run as `./run SCRIPT [--control]`; outputs are in `logs/`. Craft are unchanged. Causes were read, not proved by a patch. No call was lost or counted twice.

|#|Script|What happens|Promise|Cause|Repeats; control|
|---|---|---|---|---|---|
|1a|`backlogs_outvote_right_clocks.py` [`--radio`, `--real`]|**All clocks are right.** After a 10-minute outage sensors send backlogs with true `age_s`. All craft then date rows about 600 s early, live ones too. Lanes of 20 read 21 to 29 for all time and **27 to 63** now (direct); on radios about 21. After 4 hours off, dates are 4 hours early.|7E10, 7E11, 7E3|`model/publish/fleet_time.py`, `of` and `error_s`: any advance of a live stream is a vote on the present, however old. The corrected dates then confirm each other.|5 of 5, one without faketime; exact without ages, or without the outage|
|1b|`feeders_backlogs_set_the_fleet_back.py` [`--radio`]|The same with `wakemap feed` at 200 rows/s. One craft of three is off 170 s. Rows are 140 to 164 s early two minutes later; 50 vessels read 64 to 74 at first. A rolling restart cleared it on direct links, but not on radios.|The same|The same|2 of 2; not at 20 rows/s (once); radio control passes. The exit test was moved to before the restart after these runs|
|1c|`old_news_outvotes_right_clocks.py`|No backlog. Four craft of seven go out of reach, stop sensing, and return after 150 s. The live three's `watched_s` stands still for the 120 s observed; 20 vessels read 24 to 27.|The same|The same|2 of 2; passes|
|2|`lost_disk_after_discard_loses_good_rows.py` [`--radio`]|A craft with a confirmed discard loses its disk, and boots beside two that missed the discard. **0 of 800** new rows are mapped. Kin of the listed "forgotten discard", but nothing is restored.|7B5, 7H7|`node/writing/learners.py`, `_hint`: generation 0, from the deployed bundle's roster.|2 of 2; passes without the discard, or the loss|
|3a|`replacement_calls_counted_call_invalid.py`|A retired craft had a larger `--max-rows`. A newly added craft says 413 `invalid` to its **saved** call. Cut up, 700 rows count as **1,000**.|7B7|`members.py`, `is_unaccounted`: `on_card` takes an old gossiped card as "heard since the retirement".|2 of 2; an older craft says `pending`|
|3b|The same, `--tail`|A `pending` call gets `invalid`, and is then handed over. One client with tokens reads **700, 1,000, 700** rows.|7B6, 7B10, 7A9|`recovery.py`, `may_lack_calls_of`, ignores `yet_to_hand_over`; the union and the mend choose different bodies.|2 of 2; passes with equal `--max-rows`|
|4|`thin_line_cuts_answers.py`|No fault. With `Connection: close` on 128 kbit/s, a caller that reads at full speed gets 614 to 689 of 943 kB for 1,000 points. `grid.csv` is cut too.|7L7, 7L9|Probably `server.py`, `_Connection.open`: the default TLS shutdown timeout of 30 s.|2 of 2; keep-alive is whole|
|5|`patrol_forgets_lanes_but_not_the_watch.py`|No fault. After 48 sectors of five lanes, 28 to 29% of rows are in `other`. Ten sectors read **0 vessels for 50**, with `watched` 1 (margin 0 to 71). Far beyond 12 patterns; only the journal names the cap.|7E3, 7E8|`model/learn/mixture.py`, `make_room`, drops pieces but not their watch.|2 of 2; 24 sectors pass|
|6|`slow_grid_readers_fill_memory.py`|300 slow readers of `/v1/density` all get 200; the craft grows from 90 to 504 MB.|7L8, 7L9|`reads.py`, `density`, sends outside its turn and `Downloads`.|2 of 2. **No working control**, so only a lead|

## The record
The rig is an earlier tester's, with two changes. Craft keep their deployed bundles: an earlier tester's rig used the fleet folder's, which hid find 2. `--reboots` gives each start a new boot id and uptime.

- Two storms on colliding radios, with shared lanes, power cuts, pauses, partitions, lost and copied disks, discards, retirements and an added craft: 6,818 saved calls, 19,441 reads, 261,131 checks.
  Held: 7A7 to 7A10, 7B1 to 7B9, 7B11, 7B14, 7C1 to 7C11, 7D1 to 7D4, 7D6 (vector), 7D9, 7E1 to 7E5, 7H7, 7L1, 7L6, 7Q3, 7Q8 to 7Q10.
  7D10 failed 5 of 304: a craft off for 20 s was not unreachable, 6 to 8 s after a heal. Old news probably counts as life, as in 3a.
- `aged.py --radio --reboots`: 62 short sorties over 127 days, 225 power cuts, lay-ups, a restore and a lost disk. 3,048 batches were exact; old tokens and calls worked. **All-time vessels read 23 to 28 for 20**, perhaps by find 1; its `--no-ages` control timed out.
- `conns.py`: 2,300 connections, 530 event streams, stalled readers and large bodies met their limits, and every save succeeded within 0.8 s. Stalled uploads stayed for over 70 s.
- A direct-link storm and `check.py --plant` ran into my timeouts, at a machine load of 57. That storm (`load.py --craft 7 --ext4 --reboots --seed 103`, `logs/s103.log`) had **5 senders stuck** 90 s after its inputs stopped, following a failed `retire`. Not traced, and its record was never checked.

**A record cannot show:** three disks or machines (7B1, 7B12), design (7A4, 7A11), memory and disk bounds (7D6, 7L9, 7L11), airtime (7D12 to 7D16), the wire and bundles (7S3, 7S4, 7S7).
**Not checked:** scale (7A1, 7A5, 7L12), 7A6, 7B13, 7C12, 7C13, 7D7, 7D8, and all that is not named above.

## Leads
- Find 1 should add up over outages, and put traffic in the wrong hours of `at`.
- 3a's false `accounted` is stored. With `--stolen` it may let pieces be trimmed before their mend.
- Find 4 should strike keep-alive callers beyond 32 heavy connections, and cut a CSV silently under HTTP/1.0.
- A power cut while reads stand for want of a page may withhold them. Large aged heads on 64 kbit/s; `--duty` with power cuts.
