# The operator's tools, second look: finds in 0.7.0 (eb976789)

Run a script with `./go SCRIPT [--control]`, which makes a private network. `rig.py` is `bugs/operator/rig.py` with a maker of AIS files.
Four scripts need `WAKEMAP_0_6_0`. All use direct links unless they say otherwise. The `explore_*.py` give no verdict.

|Script|What happens, with figures|Promise|Cause (file and function)|Repeats; control|
|---|---|---|---|---|
|`retire_during_upgrade_loses_saved_batch.py`|**A saved batch is lost with no bad disk.** A call is `pending` when its craft stops for a rolling upgrade, and 0.7.0 says `saved`. The craft is retired while five still run 0.6.0, and a second sensor repeats its own call there. After the upgrade all count **450 of 527** rows, also the two that had counted 527. Each client keeps to one side.|7A7, 7B4, 7C3, 7H5, 7H15|The rule of `operator/upgrade_taken_back...`, with a new trigger. 0.6.0 closes a retired craft's stream when asked, and the later term wins (`state/links.py`, `union`; `heads.py`, `has_tip`).|3 of 3; the control and `--alone` pass|
|`refed_file_doubles_beside_old_disk.py`|**Calls count twice.** Three craft are restored from 0.6.0's backups and upgraded, the file is fed again with its ledger, and a newer 0.6.0 disk turns up. 21,814 rows count as **29,014**, and `totals` is still null after 45 s. The newer disk must have finished that round and dropped that feed: a restart with a keeper off, and 70 more feeds.|7B2, 7F23, 7H12|`state/links.py`, `_is_own` and `is_forgotten`, believe the backup's stale link of an ended round. An untried lead of `operator/`.|3 of 3 (one with `--lost`); 2 controls pass|
|`retire_during_upgrade_doubles_rows.py`|A retired craft's call is repeated on both sides of a mixed fleet. 0.7.0 says `pending` and counts it, 0.6.0 says `absent`, and the rows are sent anew: **327 count as 404**. The changelog does say to point each client at one side.|7H15, 7A10; near K5|`saving/writer.py`, `_on_folded`, folds a guest on a feed that the old side can still end.|2 of 2; passes|
|`mended_file_after_discard.py`|**No fault.** A file with wrong positions is fed, all craft are discarded, and the mended file is fed with the same ledger. Exit 0, and **60 vessels read 51,698**, with `density` 0 and `watched_s` 0 on a lane.|7H7, 7E3, 7E4|`feeder/delivery.py`, `_new`, states no time for hours that the ledger once stated, though the discard wiped them. `present/exposure.py` then divides by about a second.|2 of 2; the control and `--again` read 61.6|
|`other_file_after_restore_multiplies_vessels.py`|A file is lost in a full restore, and another of that hour is fed: **30 vessels read 78,018**.|7F21, 7E3|The same. Only the present file's batches are checked against the fleet.|2 of 2; passes|
|`second_file_after_add_multiplies_vessels.py`|**No fault.** Two AIS files of one hour, with an `add` between: **60 vessels read 8,183**. Only from 4 to 5 craft: 3 to 4, 5 to 6, a retirement and New York passed.|7F21, 7E3|Not fully traced. The new craft gets rows and no watched time. Probably its thin sector misses the others' water in `Exposure`.|2 of 2; passes|
|`upgrade_halves_vessels_of_same_hours.py`|**No fault.** One AIS file under 0.6.0, and a small one of that hour after the upgrade, with one ledger: **63 vessels read 32**. Each release alone reads 63 to 65.|7F21, 7H14|`delivery.py`, `_new`, takes old batches as stated only if they hold this file's rows, so the hour is watched twice.|2 of 2; the control and `--old` pass|
|`names_move_to_other_lanes_after_restore.py`|After a full restore, two files are fed again in the other order. **Two lanes 8 km apart swap ids and names.** With one day of New York in one file, 4 of 10 names lapsed and 3 came to other patterns (once; partly K20).|7H10, 7E13|An id hashes a time, a count and a craft, and nothing of the place (`learn/stamps.py`, `at`; `fuse/names.py`, `_hashed`).|2 of 2; passes|
|`repeated_discard_takes_good_rows.py`|The folder and three craft are restored from before a discard, so it is repeated, in reach. When a spare is started, **5,000 of 5,000 good rows** saved since leave the map, with no command.|7H7, 7H8, 7H12|`rivals.py`, `join`, makes a new generation of two equal ones, as of the meeting.|2 of 2; passes|
|`refeed_after_restore_undoes_discard.py`|A growing log is fed again after a full restore, as prescribed. **7,200 of 7,200 discarded rows** are back on the map.|7H7|A repeated call gets the present generation (`writing/learners.py`, `_hint`).|2 of 2; passes|
|`retired_disk_is_not_counted_after_restore.py`|A craft is retired, without `--stolen`. The other three are restored from older backups, and its sound disk is started: **0 of 2,000** saved rows count. Shutting out is by design, but the promises make no exception, and no command undoes it.|7B4, 7H12, 7H6|`admin/publish.py`, `_spread`; `craft.py`, `_on_parting`.|2 of 2; passes, also if it was retired while off|
|`up_hides_the_deployed_fleet.py`|While `wakemap up` runs on a deployed fleet's folder (radios), `keys --new --drop-old` exits 0. The revoked key still gets **200 at 3 of 3** deployed craft.|7H9|`authority.py`, `list_craft`, lists the local twins in their place.|2 of 2; passes|
|`moved_craft_never_meet.py`|All ten craft are moved, and every bundle has every new host. Three run, none another's seed: no read in 45 s, and no feed opens.|7D2, 7D4, 7H4|`node/newcomers.py`, `seek`, uses the bundle's hosts only for craft without a card.|2 of 2; passes|
|`restored_boats_answer_late.py`|36 restored boats on lossless radios of 64 kbit/s need **76 s** until all answer reads: 115 with a few saves meanwhile, and 40 with no data. A plain restart takes 19 to 24, on the same three cores.|7D1, 7D15|Not traced. Probably `saving/roll.py`, `tick`: every card carries an answer to every caller.|3 of 3 variants; 3 controls pass|
|`mistyped_host_stops_every_command.py`|`add --host fd07:1:5` exits 0. Then `move`, `retire --stolen` and `keys` each end in a traceback.|7H4|`authority.py`: `_HOST` takes it, and `list_craft` cannot parse it.|2 of 2; passes|

**Small, seen once** (`explore_mended.py`): after a discard, a file whose speeds alone were mended exits 0 as "saved by an earlier run", and the map stays empty.
Another ledger is refused for that discarded water (`reading/water.py`, `covered`).

## What held

Each ran once.

- Counts were exact, and `vessels` within 5%, after: `sim` and a discard; a discard and `--again`; three lost disks in turn; a full restore and refeed, in either order, with a craft retired, and with a newer retired disk that returned.
- Retiring either side of a mixed fleet lost nothing, once all were upgraded.
- Grown files through an upgrade, and a restore from 0.6.0's backups.
- `keys`, `name`, `status`, `patterns`, `settle`, `add` and `retire` worked with 17 of 20 hosts dropping packets.

## Leads

- After an `add` between files of successive hours, 60 vessels read 68, and one density 33 for 20 (once).
- On 36 radios, `settle` exited 0 about 28 s before the digests agreed.
- Only read: discarding one craft should unbalance two files of one hour that were cut into different sectors.
- Only read: `retire --stolen` and `discard` beside `up` should miss the deployed fleet too, and a killed `up` leaves loopback addresses in `running.json`.
- Only read: a craft dates a retired craft's calls against its own last discard.
- Only read: `rivals.opened` keeps 16 versions, not 16 folders. `up --coastline` leaves running craft with another coast under one digest.
- Not run: a full restore of 300 radios, live feeders through these commands, the alerts, and random storms. `/metrics` was only read.

## One rule for each family

- **Format 5:** a later term never drops a call that a head has, and a link of an ended round tells nothing.
- **Watched time:** ask the fleet what it still has of a source's hours. Rows without watched time give no `vessels`.
- **Discards:** a saved call keeps its generation, and no meeting of rosters makes a new one.
- **Ids:** hash the place too.
