# The operator's tools of 0.9.0, with `--tls`, `--duty` and larger fleets

No saved batch was lost or doubled. But a backup silently lacked a day, a stolen craft read new places, and commands failed with the whole fleet in reach.
Every script drives unchanged programs. Each case failed in both of at least two runs, of which one was sometimes a draft, and passed with `--control`.
The scripts need the shared rigs of `tools`, `operator` and `days`. The causes were read in the code, and not proved by a patch.

## Finds, worst first

|Script|What happens|Trigger|Promise|Cause|Control|
|---|---|---|---|---|---|
|`backup_omits_a_damaged_day`|`backup` exits 0, and nothing is logged. Restored from that file, the station has **0 passages for 27** on one day, which is listed as missing. When the backup was made, the station answered that day whole, and the craft still had it.|One bit of a tally flips at a station. The craft and the station's disk are lost later.|9E11|`Archive.page` skips a tally that fails its hash, without a log or a new fetch. The day's table hides the damage from questions.|No bit flips.|
|`shut_out_craft_gets_new_places`|A craft that was retired with `--stolen` **is sent the places that were drawn afterwards**, and serves them with 200.|It is only switched on in reach of the fleet.|9J12, 9C16|`_on_parting` in `replication/craft.py` answers a shut-out craft's ping with the whole newest roster. `Rosters.places` does not ask whether its craft is retired.|It stays out of reach.|
|`commands_fail_on_a_narrow_link`|`keys` and `retire --stolen` fail with "no craft took the roster", though all craft are in reach. Three of four commands failed, and the error does not suggest `--api`. In the draft, `status` listed all 16 craft under "No answer".|Twenty craft are behind 64 kbit/s. That is the same share for each as 300 craft have of 1 Mbit/s, which was not run.|operations: "in reach of at least one running craft"|`Calls._call` opens up to 256 connections at once. A handshake counts as silence, so all miss their 4 s together.|One `--api`, over the same link.|
|`install_forgets_the_duty`|The manual's recipe for raw frames silently **removes `--duty` and `--radio-kbit`**, so the craft no longer keeps its lawful limit.|Plain use. The manual offers that recipe for a short duty.|9F7, and the duty|`cli/install.py` replaces all of `WAKEMAP_OPTIONS`, and does not say what it drops.|The recipe repeats the old options.|
|The same, `--upgrade`|`install` exits 0, and the unit's command can never start.|A craft of 0.8.0 has `--duty` without `--radio-kbit`. The changelog does say to add that.|9F6|`install` checks only the options that it is given, and not those in `/etc/default`.|The card has `--radio-kbit`.|
|The same, `--fleet-option`|`install` exits 0, and the feeder can never start.|`--feed` has `--craft`.|9F6|`_checked` parses the words without the unit's `WAKEMAP_API`.|There is no `--craft`.|
|`duty_locks_the_administrator_out`|A `keys` and a `status` spend the craft's savings. `retire --stolen` then **fails at every try for over a minute**, and records nothing, while sensors go on saving.|The administrator comes through radios with 1% of 64 kbit/s. The manual warns only that replies wait. With 2.8% of 300 kbit/s the limit was not reached.|operations: Change the fleet|`Rationing` leaves such callers 20 bytes a second, and `admin/calls.py` gives up after 4 s of silence.|There is no duty.|
|`pack_hands_out_first_data_twice`|After one lost card, a craft answers reads with **0 of its 1,000 saved rows**.|The folder is restored from a backup that was made while that craft was not yet packed, against the manual's advice. `keys` has run since, and the keepers are off.|9C6, 9E3|`packing.pack` trusts the first data of a folder that `Authority` has found to be a restored copy.|The backup is made after `pack`.|
|`calls_stay_pending_when_a_station_wins_the_id`|A repeated call is **still `pending` at every member after 40 s**, and nothing would end that but retiring the station. Craft send it to the station, and the station to the craft. Its rows are counted.|Two copies of the folder add a craft and a station during a partition, and the station prevails.|9B6|`Writes.put_batch` takes another's feed only if that is retired, and a station takes none.|A craft prevails.|
|`retirement_hits_the_other_copys_craft`|A sound craft is **shut out as stolen**, though nobody retired it. `keys` exits 0 and does not say so. No row is lost.|Two copies each add a craft during a partition, and one retires its own.|9E17|`rivals.join` unites `retired` and `stolen` by id, also where the id is disputed. That may be needed, since the thief's certificate has the id, but it should be said.|Nobody is retired.|
|`chmod_blocks_replace`|`replace` is refused, since the folder "may be a restored copy". `keys` does not end that.|The folder once had a `chmod -R`, and half the fleet is laid up. It also happened among 300 craft, of which five ran.|9E18|`Authority._may_be_old` compares the `ctime` of `stamp`.|There is no `chmod`.|
|`slow_backup_blocks_the_next`|A second backup gets no reply for 60 s, says that the craft "broke off", and tries no other.|A first backup of 1.5 MB is crossing 64 kbit/s.|9E12, 9C19|`Backups.send` holds its lock while the caller reads.|The first link is fast.|
|`install_keeps_another_crafts_address`|A cleared clone keeps the other craft's `--advertise` and `WAKEMAP_API`, while its feeder's source is silently reset.|The operator deletes just the folders that `install` names.|9F8|`Machine.take` ignores `/etc/default`.|That is cleared too.|
|`odd_leads_of_the_past report`|The default report is of a week in next year, and has none of the fleet's last week.|One batch is dated a year ahead. The known `wrong_clock_at_boot_misdates_rows` has this symptom from another trigger.|places: A report|`report._last_week` follows `measured` past today.|The batch is of today.|
|The same, `box`|A past density says that no sensor watched a week that was watched whole.|Its box has 20 degrees.|9H6|The report `odd` says that its probes miss the area.|The box has 2 degrees.|
|The same, `leg`|A past gate gets 500, where the live gate answers.|One leg is 1e-320 m long.|9C19|It was not traced.|The leg has a metre.|

## What held

- `storm.py` ran twice, for about three minutes, on nine craft and a station with `--tls`. It mixed `retire` of up to three craft, `add`, `replace`, `move`, `keys`, backups, restores, kills and partitions. Some commands were killed and finished by `keys`, and some ran at once. The second run restored the fleet's folder in place of each move. They counted exactly 10,870 and 10,650 rows, and a reader with tokens never went backwards.
- Nine craft were upgraded from 0.8.0 under load, in two halves with a retirement between: with `--tls`, with 2.8% of 300 kbit/s, and with 1% of 64 kbit/s. All counts were exact. `retire` also carried batches that only three craft of 0.8.0 held to upgraded heirs.
- On eight radios with either duty and the most places, `keys`, `retire`, `replace` and `settle` ended in agreement.
- A station's backup alone brought back a fleet whose three craft were all replaced.
- Among 300 craft, of which 295 had never run, a replacement answered reads within 4 s.
- Two sensors without a `watch` that sent four days in step kept their days, so that lead of `tools` did not repeat.

## Leads

- With 1% of 64 kbit/s, the craft that was told of a third retirement within a minute needed 70 s to save. That was seen once.
- During an upgrade from 0.8.0, commands do reach the old craft, though the manual says that they do not. `discard` then showed 500 measurements for a craft that had 1,500, and took them all. That was seen once.
- By the code, a restored folder of a fleet without hosts gives out a used id if `add` has no `--api`, since its guard needs a reply. A craft that has long served could then be the one that stops.
- By the code, the feeder of a craft from 0.8.0 keeps its old `WAKEMAP_API` through `move` and `install`.
- By the code, a backup also omits damaged pages of the shelf, and `replace` in a fleet of three always marks a running craft as stolen.
- These were not tried: a stuck disk under past questions, the ids of events on a slow disk, power cuts during a fetch, a disk that fills before it has a `history.db`, the default density box of a large area, `--tls` with a public authority, and real systemd.
