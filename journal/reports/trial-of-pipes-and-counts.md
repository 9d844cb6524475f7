# The feeder and the counts, on the way to 0.10.0

These tests ran real craft and feeders, from fc75b45f to ee09aec2. A script exits 1 while its bug is there, and 0 with `--control`. With `--old` it runs 0.9.0.

## Open at ee09aec2

### 1. A true watch that comes in parts fills its own pauses

A sensor watches for one hour a day, and says so. `Sensor.send` cuts each hour into 24 batches, which all repeat the watch.
The lane reads 0.83 vessels for 20, and a gate 2.6 an hour (1.0 to 3.2) for 60. The fleet says that 96 hours were watched, for 4, and the last watch ends 23 hours late.
A sensor without ids that watches every other minute, in two batches, reads 10 for 20. With ids its count is right, but its watched time doubles.

- **Trigger:** a watch comes in N batches, and recurs after about N times its length.
- **Promise:** densities follow the stated watch (`api.md`, "What was watched").
- **Cause:** `Scans.timed` in `model/publish/scans.py` (3a70478d) takes the parts for scans with coarse times. It does not check that their rows share one time.
- **Evidence:** three runs of three for the hours, and two of two for the minutes. Release 0.9.0 and the control, whose pauses are longer, read 20.
- **Script:** `a_watch_in_parts_fills_its_pauses.py`, also with `--minutes`.

### 2. A camera's empty pictures watch nothing

A camera states `seconds: 0`, and sends empty batches when it sees nothing. A lane with 0.25 vessels reads 1.0, and its gate 2.9 an hour (1.4 to 5.6) for 0.75.

- **Promise:** such a source "has watched since its last picture" (`api.md`).
- **Cause:** `Scans.timed` multiplies the gap by `bool(len(batch))` (3a70478d).
- **Evidence:** four runs of four, at two densities. The control states 30 s, and reads 0.26. Release 0.9.0 reads 0.28 vessels, though its gate has no figure.
- **Script:** `empty_pictures_are_not_watched.py`.

### 3. True vessels that are seen once pass for false plots

An honest tracker scans a short channel each minute, and sees each vessel once or twice. Its gate reads 12.7 an hour for 30. The margin, 9.6 to 40, still holds the truth. AIS is not affected.

- **Cause, from reading:** `Tracks._may_be_false` in `model/learn/tracks.py` (bc9fcccc) counts an id as lone even if it had left the watch before the next scan.
- **Evidence:** three runs of three. Release 0.9.0 reads 30.8, and so does the control, which scans every 20 s.
- **Script:** `true_vessels_seen_once_are_doubted.py`.

### 4. With a wrong clock, a restart sends part of an autopilot's list again

The machine's clock is two hours off the autopilot's. Three restarts add 3 to 13 rows to about 70. Release 0.9.0 doubled none, but skipped 21.

- **Promise:** a receiver that repeats recent reports counts once after a restart (`feeding.md`).
- **Cause, from reading:** reports before the first `SYSTEM_TIME` get the machine's time, so `Repeats.sift` misses them, and `take_old_reports` lets them in.
- **Evidence:** three runs of three, before 582f1cd6. The control, whose clocks agree, is exact.
- **Script:** `wrong_clock_resends_autopilots_list.py`. For `--old`, 0.9.0 needs the extra `mavlink`.

### 5. A feeder says nothing while it compares a text

A restarted `tail` gives its log over a slow link for 75 s. The feeder saves nothing and gives no reason, though `feeding.md` promises one within a minute. No row is lost.
The undecided branch of `Piping._follow` has no message. It was run once, before 582f1cd6, and the control has a fast link. The script is `passing_over_says_nothing.py`.

## Mended by 73226632

Each script failed before that commit and passes after it, and each control passed.

| Script | What happened | Cause |
|---|---|---|
| `spool_of_0_9_0_swallows_other_pipes.py`, also `--live` | Once a live pipe of 0.9.0 had given 1 MB, any shorter text was passed over with exit 0. A table saved 0 of 2,400 rows, and live AIS 0 of 252. | `NewText._compare` had no bytes to compare, and took that for agreement. |
| `refused_start_is_passed_over.py` | A refused history, piped again with `--as-new`, saved 0 of 2,380 rows with exit 0. | `Piping._end_recording` recorded refused bytes as read. |
| `as_new_resends_autopilots_list.py` | With `--as-new`, three restarts made 137 rows of 62. | `Relay.run` let old reports in, and `Sieve.sift` did not sift them. |

## What held

- `restarts.py` stops or kills a pipe's feeder ten times, behind a real `tail` or a named pipe, with or without a first run by 0.9.0. Eleven of twelve runs were exact. The other lost rows after a spool of 0.9.0, and is exact since 73226632.
- Files that come after a silence, greetings, and base stations with wrong dates gave every row once.
- So did slow logs that are dated by a base station or by `--start-time`, and logs that catch up and are then restarted.
- Dense cameras, watches with random pauses and lossy AIS have counts as good as 0.9.0's, or better.

## The adapted scripts

- `name_is_lost_with_another_craft.py` and `rival_names_never_agree.py` are as strict as before. They add craft so that three disks are at sea, and their verdicts cover every surviving craft. Both still fail on 0.9.0.
- `damaged_table_gives_wrong_days.py` is as strict. It damages the same square at its new offset, and the station's log shows that the damage is read. Like the original, it does not assert that.
- `one_bad_block_takes_all_past_days.py` has the same damage and verdict, fails on 0.9.0, and passes now, with five days lost. But it is narrower: it tests only the import of 0.9.0's `history.db`, and no longer damages the place where this release keeps a craft's days.

## Leads

- Two feeders of one source and one state folder both stop. One's unread backlog is then sifted against the other's repeats, which include rows that were left to it.
- SIGTERM in the first two seconds of a restarted `tail` of a large log exits 1, and leaves a copy of the whole log as `unsent-*.txt` each time. Feeding those copies was not tried.
- A piped old log whose first row is an undated fix that a live text also had may be forced onto the live road.
- Reconnecting TCP sources, power cuts, backlogs across reboots, Parquet, and calls at a replacement were read at most, and not run.
