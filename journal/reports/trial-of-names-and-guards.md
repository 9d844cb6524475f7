# Names, places, guards and files, before 0.10.0

Each find was shown at least twice with unchanged programs, and its control passed. Each script's first lines give its trigger and control. They need `WAKEMAP_0_9_0`, and a private network.

## Names and places

1. **A change is confirmed, and is on no disk** (`confirmed_change_is_on_no_disk.py`). A craft that has missed two changes takes a name or a place, and its link returns during the call.
   The fleet's older text wins the join, and the call gets 200. That breaks "Both reply once three disks have the change".
   `Holders.tick` asks for whichever version the craft has by then, and `Rosters._label` never checks that the label is still the caller's. In the control, the link returns before the call.
2. **A program that follows 0.9.0's manual no longer replaces the places** (`posted_twice_keeps_removed_places.py`). It reads once, and posts its copy after each edit. No fault is needed.
   The second post gets 200, but a place that it removed stays, and one that it moved back stays moved. `wakemap places` does the same with a saved reply.
   `places.replaced` heeds the `seen` that every read hands out, and takes the caller's own first post for another's. The new api.md describes `seen`, but older programs cannot know of it. The control runs 0.9.0.
3. **`rename --places` exits 0 and keeps a place that the file lacks** (`file_through_a_stale_craft_removes_nothing.py`). The first of two craft is cut off, and has missed that place.
   `AsyncOperator.set_places` sends that craft's `seen` to the second, even after reading there. That breaks "A file replaces the places that its craft or folder holds at that moment". The control gives the craft in the other order.
4. **Removed places can stop the administrator's commands** (`removed_places_lock_the_administrator_out.py`). Removed names are kept without a bound, and `publish._spread` sends all labels with each roster.
   After 8,750 names of 60 Chinese characters, the roster passes 1 MiB. `keys --revoke`, `retire --stolen` and `rename --places` then get 413, and the operator's key goes on working. No command removes the names.
   Names of 43 Latin characters add 22 bytes each, so it would take about 45,000 of those, and 250 already pass the 5 kB of places.md. The control uses the same names each time.
5. **`rename` never gets past a craft that is cut off** (`rename_never_gets_past_a_cut_off_craft.py`). It takes `if_edits` from the first craft, gets 503 there, and gets 409 at the second, which could confirm it.
   Repeating does not help. `cli/rename._put` does not read again. The control gives the craft in the other order. In one other run, `--places` failed likewise while the first craft held an unconfirmed place.
6. **Changes that failed undo later ones that were confirmed** (`failed_change_undoes_a_later_confirmed_one.py`). One operator gets 503 at a craft that is cut off, and then 200 for other changes at a craft in reach.
   After the heal, the earlier name is back, and so is a removed place. The table in places.md allows this. But "gives way only to a later one" is then untrue, since `labels.weight` counts changes and not time. The control leaves the failed calls out.

## Guards

7. **`pack` makes `keys` forget a `replace` that was cut short** (`pack_makes_keys_forget_a_replace.py`). `keys` then exits 0, the lost craft's key still saves batches, and a repeated `replace` is refused.
   operations.md says that either finishes it. `packing.pack` deletes the record of the intent before the old craft is shut out. The control leaves `pack` out.
8. **`install` judges the caller's environment** (`install_heeds_the_callers_environment.py`). If `WAKEMAP_CA` names a file that a service cannot see, a plain install exits 2 and blames `--feed`.
   `cli/install._checked` looks at all parameters, whatever their source. The control runs 0.9.0.

## Files

9. **Local time that is written with a Z is taken in silence** (`local_time_marked_z_is_taken.py`), if only one to three vessels show the leap of an hour. The control runs 0.9.0, which refuses it.
   `Motion` means to ask for more witnesses when `is_utc`, but it also drops the note.

## Existing tests

- The test that two rival files of places join alike in format 8 was deleted, though fleets write that format until they are upgraded. The test of rival names in format 8 remains, and runs the same join.
- The other changes follow from names no longer being signed, or keep their old case under format 8. None of them is less strict.

## What held

- Two storms of six craft, one on radios, with cuts, kills, pauses, key changes and two lost disks at the end, lost none of 455 confirmed changes. All craft agreed (`storm.py`).
- A name outlasted a kill of all three craft at the reply, with any two disks lost. A full third disk gave 503 (`disks.py`).
- The upgrade from real 0.9.0 craft lost nothing, on direct links and on radios, with commands of both releases, a craft that was off, and an old copy of the folder (`upgrade.py`).
- A stolen craft read no later place by radio. Its own places did not come in by a hand-over, nor through an old copy of the folder that also reached other craft.
- The largest files crossed a line of six radios with a quarter of the frames lost (`line.py`). One of five calls exited 1, and its change still spread.
- Lanes kept their names through a discard, under load and through one craft (`discard.py`).
- None of about 25 sound variants of the real files was refused (`file_variants.py`). The installed 0.9.0 has no `pyarrow`, so Parquet was read only by the new release.

## Leads

- An old copy of the folder that reaches only a stolen craft takes in its later places. Its next command probably sends them to the fleet.
- `rename --places` tried a slow radio for only 5 s, where a name gets three tries.
- A `discard` that dies before `keep_names` cannot move the name when it is repeated.
- After `wakemap places` fails, it advises `wakemap keys`, which does not wait for three disks.
- A `restore` that is killed leaves files for which its repeat is refused.
- After the upgrade, 0.9.0's `keys` says that "the roster is not signed for this fleet", and does not name the format.
- Backups, restores and the deadline of reads were only read. Stations, `--duty` and the map's page were not tried.
