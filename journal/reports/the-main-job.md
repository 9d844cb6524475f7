# The main job and the operator's tools, at 933a28e2

Scripts make their own private network. `NEW=VENV/bin` picks the release; by default it is that of `wakemap` on the path. Most runs used freshly built wheels. Logs are in `logs/`.

## The main job
`main_job.py VENV/bin [--radio] [--seed=N] [--control] [--checkout=DIR]`, as root. It runs deployment.md's blocks that make the fleet and start each craft; it stands in for systemd.
- Direct links: exit 0 in 2 of 2 (169,036 and 168,416 rows). In the second: ready 5.4 s, feed and faults 40 s, exact with one digest 1.2 s later, 115 s in all.
- `--radio` (a lossless bridge): twice exact with one digest, but my own timeout ended both runs during the last comparisons (8 and 4 of 10 done, all equal). The host stole about half of my cores in the second.

## Finds
|Script|What happens|Promise|Cause|Repeats; control|
|---|---|---|---|---|
|`interrupted_file_loses_slow_vessels.py`|Ctrl-C a file's feeder and run it again. A lane of 20 vessels that report every 125 s, beside others at 10 s, reads **2.1** (17.2 uninterrupted); the zone's margin excludes 20. New York's week with four kills: 9% fewer vessels, densities 18% lower (once).|7E3, 7Q9|`feeder/watches.py`: `_weighed` states `seconds` when fresh rows lie among saved ones, and `_seconds` then cuts gaps of 120 s or more to the file's median interval.|3 of 3 (one at 180 s); passes; 0.7.0 too|
|`interrupted_file_leaves_sector_unwatched.py`|Ctrl-C while a large and a small sector lag on slow links, and run it again: exit 0. The small one has 51 to 61% of its watched time, and densities **1.6 to 2.0 times** too high. A third run mends it.|7E3, 7F21|`watches.py`, `Stated.unstated`, merges times whose new water differs by under 1%, and keeps the first's (by reading).|2 of 2; passes; 0.7.0 too|
|`restored_image_doubles_backlog.py`|A craft's image (a tar of both `/var/lib` folders) is put back with `restored`. The feeder's old backlog goes out under new calls: **510 rows count as 710 to 720**. `vessels` stays right.|operations: Backups; feeding: no row twice. Each call does count once.|`feeder/backlog.py`, `left_to`, cannot tell a copied backlog.|2 of 2; passes; 0.7.0 too|
|`wrong_key_hides_backlog.py`|With a revoked key, 750 rows wait, and both feed metrics read 0, so `FeedBacklog` cannot fire.|CHANGELOG: "Watch its log or metrics"; 7H17|The figures go by `/v1/water`, which needs that key (`relay.py`, `_keep_asking`).|2 of 2; passes|
|`lost_disk_steps_fail_after_restored_folder.py`|After `harbour/` is restored, the lost-disk steps fail for a craft added since: tar exits 2.|7H11, 7H13|`authority.py`, `catch_up`, makes no empty `data/NAME`.|2 of 2; passes|

## What held (once each)
- `upgrade.py`, exact counts with ledgers and backlogs: rolling from 0.7.0 and 0.2.0; taken back for one craft (0.6.0), two (0.7.0, kills) and three (0.7.0, radios).
  In `up7`, `up7back2` and `up6back1` my rig changed the craft's user at the upgrade, so their checkpoints were unreadable too. The first two logs' WRONG is from comparing while live feeders ran.
- `storm.py`: three storms (two from 0.7.0, one of them on radios) of add, retire, keys, backups, restores and lost disks, each ending in a restore of all but one.
- `explore_map.py`: names and `vessels` through an upgrade, a restore of old backups and a refeed. `many_feeds.py`: about 3,000 feeds.
- `live_through_commands.py`: live feeders go on after a full restore, and lose nothing by a lost disk or a retirement.
- `alerts.py`: real Prometheus fired and cleared CraftBehind, CraftOutOfReach, FeedBacklog, LinkLossy and SensorDead rightly. The other seven alerts were not brought to fire.

## Leads
- `explore_two.py --file`: a steady lane's present reads 30 for 20 (36, and once 72, in `upgrade.py`), with a replay, a file and live AIS together. Without the file or the AIS it is right.
- A craft taken back to 0.6.0 calls a call on a newer feed `invalid` (400). Counts stayed exact.
- After the upgrade from 0.2.0, replayed lanes read 0.0 vessels, and a live one 1.7 for 20 (once, no control).
- A cut-off craft whose feeder holds a backlog of vessels calls its sensor `quiet`.
- In two of 382 places `watched_s` was doubled, and in one 0, with no fault: perhaps at sectors' cuts.
