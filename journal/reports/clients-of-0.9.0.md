# Clients and connectors of 0.9.0: power cuts, serial ports and TLS

Each find was shown on unchanged programs at least twice, and its control passed. None is on the list of known bugs.
Run a script as root in a private network with private mounts (`unshare -nm`). Some need loop devices, `nft`, `openssl` or `faketime`.

## Finds, worst first

### 1. A retried `set_places` undoes a later one (`retried_set_places_undoes_later_one`)

One `Operator` sets the places twice, and both calls return. Seconds later, all four craft have the first set again, and the new gate is gone for good.

- **Trigger.** The operator's link to its first craft drops packets for five seconds. The fleet is never split, and there is no second writer, so this is not N1.
- **Promise.** 9M1 says that an `Operator` retries safely.
- **Cause.** `AsyncOperator.set_places` goes through `_read` in `client/_operator.py`, which repeats the call at the next craft. The kernel delivers the abandoned copy when the link returns. `Rosters._label` takes it for a new change, since the call names no version to replace.
- **Repeats.** It failed in 7 rounds of 7. When a read met the same outage first, it failed in 0 of 3. A craft that is only paused drops the abandoned call.

### 2. A serial port that is busy for a moment deafens its feeder (`busy_serial_port_deafens_feeder`, and `--start`)

The feeder runs on and prints its status, but never reads the port again. It saved 92 of 743 reports, and with `--start` 0 of 650. By the code, that lasts for 900 s, or until its craft can save.
It names the cause only as it exits. Until then it says nothing, or that the port "is silent".

- **Trigger.** Another program has the port open for some seconds, as ModemManager does at a boot or when a receiver is plugged in. At that moment the craft is out of range with a backlog, or is not up.
- **Promises.** 9K5 says that a live source keeps its reports while no craft can save, and 9K11 that a feeder says why it saves nothing.
- **Cause.** `LiveSource._read_serial` in `readers/live.py` retries after an `OSError`, but not after the `SourceError` of `ports.serial`. `_live` in `cli/feed.py` then treats the port as a pipe that has ended, and waits for `--patience`. So the service cannot restart it.
- **Repeats.** Each form failed in 2 runs of 2. Without the other program, every report was saved.

### 3. One power cut makes `tail` send its whole log again (`power_cut_makes_tail_send_log_again`, and `--dated`)

A log of 1,461 reports counts as 2,239, and the feeder exits 0. Every row from before the cut counts twice, with tag blocks too.
In a draft with a longer dated log, the restarted feeder refused the text, and kept it as `unsent-*.txt` together with the rows that it had never sent.

- **Trigger.** The feeder's disk, which is ext4 with default options, loses power under the manual's `tail -n +1 -f`.
- **Promises.** 9K2, 9K17 and 9K18.
- **Cause.** The backlog's `fsync` commits the spool's new length, but not its new bytes, so the spool ends in 130 to 288 zero bytes. `_repeated` in `feeder/leftovers.py` looks for the spool's last 4 kB in the new text, and finds nothing. The flush before a call, in `Courier._lane`, does not sync the spool.
- **Repeats.** It failed in 4 runs of 4 with the cut just after a save, and in 1 of 2 at a random moment. After a kill in place of the cut, the count was exact.

### 4. A backlog is dated a day late after a boot without a battery (`stale_clock_at_boot_misdates_backlog`)

All 501 reports count on the day of the boot, though their tag blocks have the true time. The station gives their own day as unwatched, and the margin of `last_watched` begins 86,370 s too late.

- **Trigger.** A boat is switched off with a backlog. At the next boot its clock goes on from the cut, and GPS sets it ten seconds after the feeder's start, before anything is saved. The craft's clocks are right throughout.
- **Promises.** 9H3 and 9O6. `promises.md` says that wrong clocks never cost a right answer. N43 covers only sensors without `age_s`.
- **Cause.** `Backlog.resume` works out `_shift_s` from the wall clock once, as it inherits the backlog. It never revises that, and never compares it with the rows' own times. The guess goes out as an exact `age_s`.
- **Repeats.** It failed in 3 runs of 3. With a right clock from the boot, the rows had their own day.

### 5. A live feeder never reads `ca.pem` again (`live_feeder_never_rereads_ca`, and `--renew`)

It saved 0 of 602 later reports in a minute, and says "give the fleet's CA" although its `--ca` file has that authority. It does not exit, so no service restarts it. The rows wait on disk.

- **Trigger.** The fleet is made anew, with TLS as every real fleet has it. Or a craft's `--tls` certificate is renewed under another authority, which was first appended to `ca.pem`.
- **Promise.** 9K7 says that a live feeder goes on with a new fleet. That holds only on loopback.
- **Cause.** `Connector.__init__` in `client/_trust.py` builds its TLS context once. `_ask` reads the file again only for retirements.
- **Repeats.** Each form failed in 2 runs of 2. After a restart of the same command, it saved.

### 6. Quiet watches without `t` take the wall clock (`quiet_watch_takes_the_wall_clock`, and `--sensor`)

A lane of 16 vessels reads **34** (27 to 43), in a `Map` and at a fleet. Nine quiet spells of ten minutes count as one.
A `Map` whose rows begin at 0 gives today's date as `last_seen`, and the same updates give another map at each run.

- **Trigger.** Recorded traffic is given with watches that have no rows and no `t`. There is no fault.
- **Promises.** 9O1 and 9M15. `api.md` says: "An empty batch's watch follows its source's last one."
- **Cause.** `Table.of` in `client/_arrays.py` and `_whole` in `node/writing/batches.py` end every such watch now, by `time.time()`. The library calls both.
- **Repeats.** Each form failed in 2 runs of 2. With `t`, the lane read 15.99.

### 7. Any retirement locks far clients out of a craft with `--tls` (`retirement_locks_out_far_tls_clients`)

Over a round trip of 1.2 s, a new `Operator` is answered in 3.6 s. Once another craft is retired, every attempt in 40 s fails with "no reply".

- **Promise.** `client.md` says that a call may take any time while its bytes keep moving (9M9).
- **Cause.** `Connector._refuse_if_retired` opens a second TLS connection within the call's five seconds of silence. The timeout cancels that check, so each retry begins it anew.
- **Repeats.** It failed in 2 runs of 2. With the fleet's own certificate, the call took 3.7 s after the retirement.

### 8. An operator's places go backwards (`operators_places_go_backwards`)

One session reads two places, and then one, without a warning.

- **Trigger.** Its craft is cut off from others, and then dies.
- **Promise.** 9M6 says that its reads never go behind any reply. The manual excepts only events and lost batches.
- **Cause.** `Rosters.places` gives no token, and tokens do not cover the roster.
- **Repeats.** It failed in 2 runs of 2. With rows in place of a gate, the same session refused to go back.

### 9. Noise on a serial port counts as watched, empty water (`wrong_baud_watches_empty_water`)

A sound radar's lane of 20 vessels reads 9.2 and 9.4. The wide margin holds, but gives `few_vessels` as its cause. The feeder does ask whether `--baud` is right.

- **Trigger.** A second radar of 4,800 baud is read at the default 38,400, with `--radar-at` and `--range-m`.
- **Promise.** 9O5.
- **Cause.** `Streams.rows` counts damaged lines as heard, and `_Radar.look` in `feeder/lookout.py` then takes a stated range as proof that the radar runs.
- **Repeats.** It failed in 2 runs of 2. Beside a silent port, the lane read 19.9.

### 10. Two small faults of frames and exports (`frames_and_past_exports_say_less`)

- `Velocities.to_frame()` gives a density of 0 where nobody has watched, and not NaN (9M8). `Velocities.of_columns` masks only `densities`.
- Exports of past days have no `margin_cause`, and the command names no remedy, though 552 cells had wide margins (9N2). `_FIELDS` in `export/past.py` leaves out what the reply has.

Both failed in 2 runs of 2, and passed with `densities` and with an export of the map.

## What held

- Twelve power cuts and reboots of a serial feeder, with its craft often off, left exactly 965 of 965 reports.
- Nine cuts of a UDP feeder at 250 reports a second, also after its log had wrapped, cost 343 of 44,073 reports. That is within the half seconds.
- Twelve cuts during a file of 53,699 rows left exactly that count.
- Over TLS, two `Sensor`s and a feeder met kills, pauses, outages and a retirement (`tls_load`). The fleet counted exactly their 48,733 rows, and 436 reads were in order.
- Two days of New York gave the same total, within 1%, in exports with steps of 500 to 8,000 m, for all time, the present and `--at`. So did past days, and one `--pattern` added up to its `vessels`.
- A `Map` gave the right `vessels` for updates in reverse, by vessel and at random, and at three scales with watches of up to a day.
- Three weeks that were fed to six craft, of which two were paused for 80 s, raised no false event at six places.

## Leads that are left

- Names of patterns are set as places are, so a late copy of that call probably undoes a later name.
- A feeder's check of a `--tls` craft has five seconds for three round trips, so find 7 should stop feeders beyond about 1.7 s.
- `install` copies `ca.pem` once. The manual does not say to append a later `--tls` authority to the feeder's copy.
- Two early runs of find 4 lost 3 to 5 s of reports in the cut. That did not recur with lighter settings of `faketime`, or without it, so it is probably the harness or a slow shared disk.
- On a machine without a maker's hardware address, a feeder that reboots within seconds takes its own backlogs for another feeder's, and holds them for a while.
- A `Map` refuses a negative `t`, though the manual allows "seconds from any start". With times from 0 and updates in reverse, `last_seen` was 1,790 for 7,190.
- An export of past days asks for each period apart, so it may mix versions during a feed. That was only read.
- Convoys on a live feed, power cuts under a named pipe, and file systems other than ext4 were not tried.
