# Shore stations and the operator's commands, before 0.10.0

No saved day was lost or doubled. There were four finds, of which one hides saved rows behind a day that is called whole.
Each script ran unchanged members as separate processes, failed at least twice, and passed with `--control`. The last code tried was 7e24801e.

## Finds

|Script|What happens|Trigger|Promise|Cause|Failed|
|---|---|---|---|---|---|
|`island_returns lost`|Two saved days have 0 passages for 24, and `missing` is empty. That lasted for all 40 s that were watched. They were rightly listed before the link healed.|Three craft save a backlog beyond a broken link. One keeper returns with a new disk, and the other two stay away.|`missing` is empty only if the station has every saved batch of those days.|`Absences.first_days` counts only the craft that are unheard now. At two it uses the clock's day, though the third has forgotten what it kept.|3 of 3, one on radios|
|`unheard_craft_is_forgotten_with_the_stations_file`|A craft that has been off for two days is listed only for today, and `whole=true` gives 200 for the days between. No saved batch is hidden.|The station is upgraded from 0.9.0, or loses its disk or `history.heard`, while one craft is off.|A lost file changes no answer, and such a craft "is listed from the last day of its rows".|`Absences.first_days` takes today as the clock's day of a craft without a record.|3 of 3, once for each trigger|
|`station_clock_ahead_hides_off_craft`|A craft that is off is not listed at all, even for today.|It went off while the station's clock was a year ahead, and that clock was then put right.|A day is whole only once every craft has been heard since.|`history.heard` keeps the future day, and `Absences.first_days` believes it.|2 of 2|
|`backup_passes_over_the_station`|`backup --fleet` writes a craft's backup, names it, and exits 0, though a station is well. Release 0.9.0 does the same.|The other station hangs.|Without `--craft`, it takes a station.|By reading: `Target.with_stations_first` allows 0.5 s, and `Connector._keep_up` first waits up to 1 s for the hanging one's `ca.pem`.|5 of 5|

## The tests that were replaced

|Test|As strict?|Why|
|---|---|---|
|Two stations agree|No, for a documented cause|They had to be equal at once, and now have 90 s, since one may begin with a rough draft. Every answer must still be whole and within 10%, and a failed assertion is not retried. After the lost disk they are compared with each other, and no longer with the earlier answer.|
|The rows of 0.8 are missing|Yes|Without the new wait, an `unheard` entry could satisfy it.|
|`test_archive`|Stricter, but for one check|It tries every block and 300 flipped bits. The test of cursors went with the cursors. No test now checks that the damaged file is kept as `history.damaged`, which the manual promises.|
|`test_open_radio_days`|Yes, in format 9|It was an expected failure. `test_lacks` has exact days, and `test_relay` has real radios, though its bound also passes on an empty list. Format 8 keeps the bug, as the manual says.|
|`test_openapi`|Yes|It gets the same 503 by the same fault, at the only kind of member that still has the file.|
|The report's missing day|Yes|Only the set-up changed, since one lost disk no longer loses a day.|

## What held

- `first_start.py`: a station with the only copy of 150 days of 0.9.0 kept them all through seven kills of its first start, one of them within a transaction of `history.db`. On a full disk it exited with the cause, and was whole once it had room. Release 0.9.0 refuses the folder afterwards, and says why.
- `first_start.py events`: three events of 0.9.0 kept their ids through the upgrade, and none was logged again. The `events`, `gate` and `export` of 0.9.0 work with a new station. Of a range in a long list, they name only the first day, as the changelog warns.
- `hops.py`: four days crossed six hops that lost 30% of their frames in 80 s. At 20%, they came from the keepers of a sunk craft in 90 s. They were listed until then.
- `island_returns.py`: no short day was called whole while an island returned, on direct links or radios, across midnight, or when only one keeper returned, even after a reboot.
- `operator_trials.py retire`: a craft of 0.9.0 is refused, whether it is up or off. Once upgraded, it hands over its days.
- `paused.py`: with three craft and a station paused, `status`, `keys`, `settle`, `events`, `retire` and `replace` each ended well within 16 s.
- `new_fleet_packed_from_a_moved_folder.py`: if the folder moves after the first of three craft was packed, the other two save nothing until `wakemap keys`. The manual and their replies say so, so it is no find. Six craft, of which three were packed before, need no command.

## Leads

- A lone station more than about 170 ms away should also miss the 0.5 s, so that every backup is a craft's. This kernel refused the queueing disciplines for a delay, and it was not tried.
- `Connector._refuse_if_retired` can spin without yielding, by reading. That takes a check that has ended but is still in `_checking`, and retirements that changed during it. Starting a new check when the listed one is `done()` would close it.
- The restore of an encrypted backup, a disk that fills in the middle of the first start, and the `report` of 0.9.0 were not tried.
