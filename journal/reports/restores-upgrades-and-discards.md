# Restores, upgrades and discards together, at 30935baa

An independent model tested the operator's tools, used as the manual says. Craft were unchanged processes, each in a network of its own, with TLS.
Causes were read, and not proved by a patch. Counts were exact in every run but those of find 2.

## The main job
`main_job.py VENV/bin [--data DIR] [--seed N] [--control]`, as root, stands in for systemd. Sixteen craft take the New York week, and 600 batches from a sensor that opens a feed for each.
Five craft are killed, six are cut off, and the sensor's craft loses its disk. All then counted 175,756 rows, and gave equal patterns, velocities, gates, zones and forecasts. No read went backwards.
It passed on this release and on 0.7.0, with one digest within a second of the last input. The machine was too busy for its timings to compare.

## Finds
|#|Script|What happens|Promise|Cause|Repeats; control|
|---|---|---|---|---|---|
|1|`two_files_again_after_discard.py`|No fault. Two AIS files of one half hour are fed with `--again` after a discard: **53 vessels read 26**, outside the margin. If one craft is discarded, one file is fed again and the other is new, they read 44.5 (once).|7F21, 7E3, 7H7|`feeder/delivery.py`, `_source`, starts a layer beside any other file of those hours, even one with none of its rows. Layers are averaged.|3 of 3; one joined file passes; 0.7.0 too|
|2|`retired_disk_after_restore.py --upgrade`, or `--folder`|After a restore, the repeated `retire` exits 0 and carries nothing: **0 of 400 saved rows** count, though the sound disk runs. The craft was retired under 0.7.0, or `harbour/` has since been restored and caught up.|7B4, 7H11, 7H12|Only `fleet.json` has `handed_over`. In `authority.py`, `_merge` does not derive it, and `renew_roster` calls older retirements stolen.|2 of 2 each; passes without either|
|3|`old_ledger_refeed_after_discard.py`|A file was fed under 0.7.0, after a discard. After an upgrade and a restore it is fed again: **all 3,600 good rows go to `other`**, and its water reads as watched and empty.|7F23, 7H14, 7B5|`node/reading/water.py`, `_covered`, calls a batch without generations discarded if its hours are unwatched. That is true of all that a restore lost.|3 of 3; passes on either release alone, so **a regression**|
|3b|`steps.py 7 3 A up discard:012 E B show expect:26.3`|A discarded file of 0.7.0's passes for mapped once a file of those hours in other water is fed. The next file's water is then unwatched: **a zone of 26 reads 0**.|7E4, 7H14|The same test looks at hours, and not at water.|2 of 2; passes with a new ledger|
|4|`steps.py new 3 backup discard:012 A both A discard:012 B show expect:26.3`|The craft and the folder are restored from before a discard. After a refeed, a new discard and another file of those hours, **30 vessels read 54,073**.|7E3, 7H7|The ledger keeps the numbers of generations, which start over. `covered` trusts them.|3 of 3; passes if the folder is kept; not run on 0.7.0|
|5|`keys_through.py 2`|A key that was dropped under 0.2.0 **works again** after an upgrade and a restore, until `keys` is run. If the folder is restored too, it goes on working.|operations: Backups|Its rosters have no `dropped_keys`, and `renew_roster` adds none.|2 of 2; passes from 0.7.0|
|6|`upgrade_file_and_sensor.py`|No fault. Under 0.6.0, craft take an old file and their own sensors' lanes. For all time, **20 vessels read 1.6** after the upgrade. With sensors a minute old, the present reads 46 to 73 for 20, and 152 to 229 for 30. From 0.2.0, all time reads 0.0 (once).|7H14, 7E3|`model/migrate/format3.py` takes one box around all of a craft's rows as watched for all its hours.|3 of 3; passes without the file; also on upgrading to 0.7.0|

## What held
Each ran once, unless it says otherwise.

- `upgrade_load.py`: rolling upgrades of six craft, under six sensors and an old feeder, were exact from 0.7.0 (twice on direct links, once on lossless radios), 0.6.0 and 0.2.0.
  Up to twelve random steps followed: `add`, `retire`, keys, backups, restored craft and folders, lost disks and partitions. Old calls and tokens worked. The rig failed in one run from 0.7.0, after its counts were checked.
- `live_upgrade.py`: five live AIS feeders with backlogs were upgraded from 0.7.0 with their craft, by SIGTERM and by SIGKILL. Counts were exact, and patterns' vessels within 3%.
- `steps.py`: ledgers of 0.7.0, 0.6.0 and 0.2.0 through an upgrade, a full restore and a refeed, with added, retired and stolen craft, and grown files.
- `keys_through.py 7`: a key that was dropped under 0.7.0 stayed dropped through both kinds of restore.
- `alerts.py`: real Prometheus had the right alerts pending or firing through an upgrade, a discard, a lost disk, dead sensors, a full disk and a retirement.
  Those were CraftDown, CraftAnswersNoReads, CraftOutOfReach, SensorDead, DiskFails, MessagesRejected and MixedReleases. Their `for` times were not awaited.

## Two fixes, at 44fb9bae
- Find 1 is mended, also beside `add`, `retire --stolen`, a restore and an upgrade.
  One case is left: after `--again` under 0.7.0, a later file of those hours counts half. 53 vessels read 39.5 (`steps.py 7 3 A 'A!' up B show`; 2 of 2, and it passes without `A!`).
- `live_copy.py`: a running feeder's backlog, and a killed one's, each counted once when put back from a copy. The fixes' own tests were not judged.

## Leads
- A sensor that shares its craft with a file under 0.7.0 read up to a half too many vessels, and the excess stayed after the upgrade. Two runs on this release alone were right for all time. Not traced.
- While such sensors' streams were young and unsettled, the present read 15 for 20 (once on this release).
- Only read: with a 0.7.0 ledger, find 3 may also take a batch that was in doubt at the upgrade, with no restore.
- Not run: `pip install --upgrade` under a running craft, systemd, `move`, `discard --late`, lossy radios, and the other five alerts.
