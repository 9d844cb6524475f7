# Discards that a restore undoes, at df8bb7a7

An independent model tested backups, restores, upgrades, keys, `retire`, `add`, `discard`, `settle` and exports. Four or five craft ran as unchanged processes, each in a network of its own, with TLS.
No saved batch was lost or doubled, and every total was exact. All five finds are about which rows a discard takes. Causes were read, and not proved by a patch.

`ops.py` runs a list of an operator's steps. Each save is a lane of its own, of 1,200 rows and 20 vessels, so the map shows which saves are on it.
Its check wants exact totals, one digest, every lane that was saved since its craft's last discard, and no other.

## Finds
None is among the known issues. Below, X is the discarded craft.

|#|Script|What happens|Promise|Cause|Repeats; control|0.7.0|
|---|---|---|---|---|---|---|
|1a|`discarded_rows_return_with_newer_disk.sh blank`|X loses its disk, and is discarded while the command reaches it but the fleet does not. Later it gets its backup. **All 1,200 discarded rows return to the map,** with no command.|7H7, "for good"|`admin/discarding.py`, `discard`, names the last round that X knows, even during a roll call. `Sparing.note` and `inherit` take any higher round for a later boot, and put it back.|3 of 3; passes if X is in the fleet's reach|Passes|
|1b|The same, `full` and `spare`|All are restored, and X is discarded. Its own newer copy then turns up, or another craft's does and X loses its disk. **2,400 rows from before the discard are on the map.**|7H7, 7H12|The same. Here X cannot know of the higher rounds.|2 of 2 each; `full` passes if the copy comes first|`full` passes|
|2|`late_discard_spares_bad_rows.sh`|X's clock is an hour fast, and it has lost its disk within that hour. `discard --late` exits 0, and **1,200 rows from before the command stay on the map.**|7H8|`Sparing._follows` compares X's own date of the loss with its fellows' date of the discard.|2 of 2; passes with a right clock|Passes|
|3|`directed.sh same-generation`|X is discarded, and saves more. The craft and the folder are restored from before that, and X is discarded again. A newer disk turns up: **the 1,200 rows between the two discards are on the map.**|7H7, 7H11|Both discards are of generation 1, and `rivals.join` does not raise one that is confirmed.|2 of 2, and once in a random run on radios; passes if the folder is kept|Passes|
|4|`directed.sh withheld-retired`|After a restore X saves, goes off, and is retired. `retire` holds the discard back, exits 0, and advises `keys` once X is back. X hands over, `keys` exits 0 in silence, and **the 1,200 discarded rows stay on the map.** Without a retirement, a second `keys` also exits 0 while X is still away (once).|7H7; operations: Backups|`reconcile` resumes a discard only for a serving craft, and `undone` is set only by the command that first withholds it.|2 of 2; passes if X returns unretired|Takes the good rows too|
|5|`discard_of_0_3_takes_good_rows.sh`|A discard was given under 0.3.0. After an upgrade and a restore, X saves before `keys` is run: **all 1,200 good rows go to `other`,** and `keys` exits 0.|Changelog: a returning discard "leaves what its craft has saved since"|That roster has no `discarded_at`, and `_follows` is false without a moment. The roster of 0.4.0 has none either.|2 of 2; passes in the manual's order, and from 0.5.0 and 0.6.0|Not run|

By the code, a second discard mends finds 1 to 4. But in 1 to 3 nothing tells the operator that one is needed.

## What held
Each ran once.

- Six random runs of 8 to 11 rounds, with about 75 checks. They mixed kills, lost disks, restores of one craft and of all from copies of mixed ages, spare disks, restored folders, discards, late discards, new keys and `add`.
  Two began on 0.7.0, one used lossless radios, and two started all restored craft before `keys`.
  A seventh met find 3. Two more ended early: in one the script's lanes adjoined, and in the other 0.6.0 itself miscounted vessels before its upgrade.
- Fleets of 0.5.0 and 0.6.0, with a discard, went through an upgrade, two full restores, a restored folder, `add`, `retire` and a retired craft's discard. Only rows were judged.
- Keys that were dropped under 0.3.0 and 0.5.0 stayed dropped through an upgrade and both kinds of restore.
- A discarded and retired craft handed over again after a restore, and its good rows came back. Two discards in a row returned rightly after two restores.
- After `settle`, all running craft had `totals`, with the saving craft on, killed, wiped, discarded, stolen or retired.
- CSV and NetCDF had equal densities, and 80 to 81 vessels for 80, for the present, all time and an hour, and at steps of 199 m to 30 km. `--pattern` chose rightly, also in GeoJSON.
- Exports of 160,000 points each showed one version through a discard, a kill and a retirement. One whose key was dropped meanwhile exited 1, and kept the old file.

## Leads
- Only read: a second restore from one backup repeats rounds, and a restore from before a lost disk lowers them. `Moment.is_after` may then call a later file discarded, so that its hours are stated twice.
- Only read: NetCDF's `pattern_state` is that of all time, also under `--at`, while GeoJSON has the hour's.
- Only read: `holding_back` leaves retired craft out, so `settle` may exit 0 while such a craft's keepers are off.
- Not run: feeders through these steps, `move`, `pip install --upgrade` under a running craft, live fleets of 0.1.0 and 0.4.0, fleets under `up`, and lossy radios.
