# The fixes of the ledger, format 7, clients and grids, at d04025e6

`./run new|old SCRIPT [--control]` runs one in a private network; `old` is 0.7.0. Outputs are in `out/`. Finds 1 to 4 need the fault on all three copies.

|#|Script|What happens|Promise|Cause|Repeats; control|0.7.0|
|---|---|---|---|---|---|---|
|1|`late_mount_discards_the_true_ledger.py` [`--restore`]|Craft boot on empty folders. Their volume is then mounted, or backups are renamed in, and they are restarted: **0 of 60** count. The true ledger is now `ledger.damaged`.|7B4, 7H12|`store.py`, `check`, `_rewrite`, `_set_aside`: "replaced" is taken for damage, and memory wins.|2 of 2 each; 60|No: 60|
|2|`moved_folder_loses_later_batches.py` [`--umount`]|The folder above the data is renamed, or unmounted lazily. Saves go on, with `/healthz` 200. After SIGTERM and a start on the real folder, **11 of 60** count. The rest lie at the old path, or under the mount.|7A7, 7B1|`store.py`, `_come_home`, makes a new folder, on whatever device. A test asserts this design.|2 of 2 each; 60|No: 60|
|3|`stale_next_rolls_ledger_back.py`|Four failed fsyncs, then a rename that takes effect but gives EIO; one disk at a time. After a later kill, **51 of 120**. SIGTERM kept the count.|7A7|`store.py`, `_write_next`, clears `_is_sound` only after the rename and unlink. A boot installs the stale `ledger.next`.|2 of 2; 120|No|
|4|`ledger_cut_in_place_still_confirms.py --kill`|`ledger.db` is truncated in place. 50 more batches are confirmed. After a kill, **0 of 60**. SIGTERM keeps 60.|7B1; replication.md, "removed or damaged"|`database.py`, `require_names`, compares inodes and not sizes. Only the daily reading would see it.|2 of 2; 60|Yes: 46|
|5|`large_questions_fail_on_a_live_map.py --watch`|An Operator that follows `watch()` gets **no answer** for 40,000 points on a live map: Unavailable each time.|7F5|`_operator.py`, `_read`, copies `_announced` anew for each part, which the held map cannot reflect.|2 of 2; 22 answers|No: 14 answers|
|6|The same, plain|Six operators ask one craft for 10,001 points: 27 to 33 answers, in up to 10 s, and 1 or 2 Unavailable. One alone waits 3 s, for 0.3.|7F5|`read_one_map` never releases its hold; `held.py` has two, for 5 s each.|2 of 2; 127 answers|No: 116|
|7|`cell_between_two_sensors_is_empty.py`|Two sensors of 400 m in one cell of 2 km or more: the grid has **0 vessels, the zone 20**.|export.md, "cells add up"|`grids.py`, `water`, probes the vessels' mean place, which is unwatched.|2 of 2; exact|Yes, worse|

**Small, seen once** (`probes.py`, `paced_sensor.py`)
- New: `Sensor.send` of 6,400 rows, with 0.3 s between craft, takes 7.3, 4.5 and 3.2 s, for 0.7.0's 2.5, 2 and 2. It is now paced.
- New: a `seconds` column that mixes timedeltas and floats raises a bare ValueError. A timedelta in `watch.seconds` is `invalid`, though timedelta64 works.
- Both releases: `--at "Monday 08:00-09:00"` means 17:00, and `--at 2026010508` is Unix seconds.

## What held
- Three storms on direct links (`storm.py`; its `--radio` gives no radio): upgrade from a killed 0.7.0 under load, then 40 faults (removed folders, bursts of EIO, flipped journals, kills). 13,819 batches exact, no read went back, no traceback. 0.7.0 refuses the data afterwards.
- Five radios, 10 faults (`radio_storm.py`): 3,907 batches exact.
- Grids equal zones for each period and `at`. Exports work at steps of 80 m to 100 km, and on an empty map. Full stops and milliseconds are refused.
- Four crowds of 800 TLS callers: 88 MB to 117, for 0.7.0's 165. No save was slower.

## The changed tests (read, not run)
|Commit|Verdict|
|---|---|
|efeeb799|As strict. Expectations of `{}` became exact records and `restored`. The deleted test of an unreadable sector has a stricter heir. In the random test, odd lives now renew, so a plain retry has half its cases.|
|b861e59f|Changes no test, and adds none for format 7.|
|de820960|As strict: None became "", and one more mock.|
|80517055|**Weaker in one place.** 8,000 cells each within 0.01 became one mean within 3%. The new meaning justifies a change, but the new test by cells has at most 102, and compares with zones, which share the sample. No fine grid is checked by cell there. The whole-earth test follows the new rule. The rest is as strict, and `tools.py` stricter.|
|7419a819, d113a4d9|Change no existing test.|
|6260848a|Stricter, though the plain `08:00:00Z` was replaced and not kept.|
|06902162|As strict. The mock refuses less while saves are held, assertions stay, and new cases cover a late call and refusals.|
|b850b545|As strict by its assertions. The required 503 now comes from another craft's feed, so a cut-off craft's is no longer required.|
|d021cd3a|As strict.|

## Leads
- Find 3 should also follow from a failed `unlink` of the draft.
- A second renewal overwrites `ledger.damaged`, which in find 1 is the only true copy.
- Removed files stay open while the draft is written, so a nearly full disk may never renew.
- Cells of 10 m gave 0 where the point gave 3.4, perhaps at a lane's edge.
- Not run: the daily reading, hung disks, an upgrade on a full disk, proxies, the 2 s turn under many exports. `tc` has no `prio` here, so delays came from `sky.py`.
