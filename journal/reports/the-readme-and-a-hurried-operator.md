# The README's commands and a hurried operator, at 3b49ca0c

An independent model tested the installation and the operator's tools, following the manual. Craft were unchanged processes in private networks, and except in the demo and the guide they used TLS.
No run showed a saved batch lost or doubled. Causes were read or guessed, and not proved by a patch.

## Installing
The clone was fresh, with two cores of a busy machine and no `CI=true`. Each command's install step ran first, and the command itself then ran in a private network.

|What|Result|
|---|---|
|`make demo`|It installed in 2 min, and ran for 101 s. All four of the oracle's checks passed.|
|`make test`|It installed for 2 min 17 s more. 3,481 passed, 1,336 were skipped, 76 failed as expected, and none failed otherwise, in **30 min**.|
|A wheel, in a fresh environment|The main job counted 175,756 rows exactly at all 16 craft, with equal answers, in 214 s on eight shared cores.|
|A git URL, in another|The same, in 175 s.|
|The operator's guide|Its commands and Python ran as written. The map page was not opened.|

## Finds
|#|Script|What happens|Promise|Cause|Repeats; control|
|---|---|---|---|---|---|
|1|`vessels_after_discard.py`|No fault. A sensor without a `watch` pauses to be mended, its craft is discarded, and it resumes. After pauses of 10, 60, 110 and 300 s, **a lane of 20 reads 27, 60, 93 and 195**, settled, 30 scans later. After 90 scans it reads 22, 33, 44 and 79. Pauses of 0, 600 and 3,600 s are right.|7E3, 7H7|Not traced. Up to 130 s, the figures fit first rows that are weighed by the whole pause, while watched time starts afresh.|3 of 3, one of them at cc700a8e, where the pauses over 110 s ran once; passes with a `watch`, without the discard, or without earlier rows; 0.7.0 too|
|2|`status_hides_full_disk.py`|A craft with a full disk saves nothing and answers no read, but **`status` shows it as healthy**, also in JSON. The alert sends the operator to `status`.|7H17|`cli/status.py` kept a 503 only if it had a `waiting_for`.|2 of 2; a stopped craft is named; 0.7.0 too. **Mended** at cc700a8e (once).|
|3|`present.py new 100`|No fault. An old AIS file of other water is fed beside three young live lanes of 20. For a minute **the present reads as few as 13 or 14**, and the file's lane 23 for 30. All time is right, and so is the present after a restart and `settle`.|7E11|A guess: the file makes each stream large, so its rows are published later than its watched time.|2 of 2; without the file it reads 19.8 to 20.8; 0.7.0 too (15.6)|
|4|`make test`|"Under ten minutes on two cores" did not hold. It was at 52% after 11 minutes, while the host took about 4% of those cores. Later the host took about a quarter, so the 30 minutes overstate it.|development.md|The map's tests, and then the model's, kept both cores busy.|Once|

## What held
Each ran once, unless it says otherwise.

- `upgrade_load.py`: a rolling upgrade of six craft from 0.7.0, under six sensors and an old feeder, was exact, with 50,380 rows. So was one to cc700a8e, with 52,600.
  Up to twelve steps followed: `add`, `retire`, keys, backups, restored craft and folders, lost disks and a partition. Old calls and tokens worked.
- `upgrade_midway.py`: an upgrade from 0.7.0 in the middle of a late discard, a hand-over, an `add`, a lost disk's recovery and a change of keys. Each lane had exactly its rows, and a name stayed.
- `steps.py`: fleets and ledgers of 0.6.0 and 0.2.0 were exact through an upgrade, a full restore and a refeed.
- `folder_later.py`: a folder of 0.7.0's was restored after an `add`, two moves, a retirement and a new key. It caught up, even through a host that it had never known.
- `keys_through.py 7`: a dropped key stayed dropped after the craft and the folder were restored.
- `replace.py stolen`: a new craft took a dead one's host under live feeders and a file's. The count was exact.
- `hurried.py`: another craft's backup was refused. Counts were exact after archives that were cut short, and after one that was unpacked over a folder.
  A craft with a full disk refused a dropped key. Its `discard` exited 1 with "may not be discarded", and did take effect.
- `cut_short.py`: after nine runs of `add` or `keys` met a full disk at a rename, `keys` left the folder and the fleet with the same members and a working key. The rig's kills never fired.
- `alerts.py`: real Prometheus had the right alerts pending or firing through an upgrade, dead sensors, a full disk and a retirement. Their `for` times were not awaited.

## Leads
- A sensor with a `watch` whose craft also took a file read 29 for 20 over all time, after the upgrade and a restore (once; 23 in the other run). An upgrade alone did not repeat it.
- After an upgrade from 0.2.0, a full restore and a refeed, a lane of 30 read 27 for all time, and `last_watched` ended with the first file (once, no control).
- When two craft swapped hosts and their feeders were not told, 14 rows were still uncounted when the run ended. Both feeders had been told to retry at the other craft. The manual's step of giving them the new address was not tried.
- An `add` that fails before it is recorded can leave a bundle that no craft has. The next `add` took its name.
- Not run: systemd, `pip install --upgrade` under a running craft, radios, `--tls`, and commands that are killed.
