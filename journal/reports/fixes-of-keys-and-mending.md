# The fixes of radio keys, revocations and the mending of ledgers

Run `./go SCRIPT [options]`. `--before` is 933a28e2. Most runs had TMPDIR on tmpfs, since the machine's load was about 60. No run lost or doubled a saved batch, and no craft ended by itself.

|Script|What happens|Promise|Cause|Repeats, control|
|---|---|---|---|---|
|`unset_craft_clocks_keep_leaked_key.py`|A restored folder with a RIGHT clock reaches two stale craft that are a day slow, and replaces a leaked key. After the reunion the leaked key gets 200 and the new one 401, at all five. A later `--drop-old` does refuse|7H9, 7H11; a regression|`admin/api_keys.py` `making`: the median lets wrong craft outvote it|2 of 2; control and `--before` pass|
|`restore_forgets_theft.py --upgraded`|A craft is retired `--stolen` under 0.7.0. After upgrade, `keys` and a restore of data and harbour/, it saves again and all count its rows|operations: "a restore does not let them back in"|Only `Authority.shut_out` fills `stolen`, and nothing migrates. The manual does not say to repeat `--stolen`|2 of 2; control passes|
|`restore_forgets_theft.py --also-retired`|With an ordinary retirement beside the theft, a restored craft's `/ca.pem` no longer names the stolen craft. That one cannot save. I ran no client against it|7S6|`Roster.revocations` drops `ca` unless stolen == retired|2 of 2; control passes|
|`parity_takes_in_damage.py`|One bit rots in a cold page of ledger.db while the craft runs. After an orderly stop the boot cannot mend it: a lost disk, and 503 while one craft is off. With all three so damaged, all 120 batches still counted|replication: "A boot mends"|`Database._write_parity` rereads the file unchecked, and so takes the damage in|2 of 2 (the first by its log); the same bit after the stop is mended|
|`tls_close_lingers.py`|300 TLS callers send `Connection: close`, read the answer and stay idle. After 75 s the craft has 326 files and 115 MB; before, 22 and 98. The limit of 2,000 should bound it|7L9; a small regression|`server._CLOSING_S`: a day awaiting close_notify, and with nothing unsent TCP ends nothing|2 of 2; control and `--before` pass|
|`plotter.py`|`udp://:PORT` is still refused beside a plotter bound to the subnet's broadcast address, the machine's own, or loopback. 0.7.0 reads 20 of 20. The error names the way out|af4d9e64; small|`broadcasts.are_heard` tries only 255.255.255.255|One run of the three; beside 0.0.0.0 and :: it reads 20 of 20|

Small: `_hide_key` swallows `--key X` for commands without that option (`init DIR --key x` makes a fleet). `retire` still says that clients refuse a stolen craft "if they have ca.pem". docs/known-issues.md still lists the fixed bugs.

## What held (one run each, unless stated)

- `storm.py`, on six radios and on a mixed fleet: reboots, pauses, lost disks, lines, stars, one-way and lossy links, a retirement. Exact counts, agreement in 8 and 5 s.
- `radio_upgrade.py`: a star of ten from 0.7.0 under load, with two retirements. Exact.
- `meet.py`: at 50% loss all steps agree within 18 s (before: 19). On 64 kbit/s at 1%, saves took longer in five steps of six, by 5 to 13 s (a relay's reboot 12 s for 6, a lost disk 38 for 25). Both builds miss 30 s there.
- `two_one_way_bridges.py`: groups joined only one way never agree, but neither did 933a28e2 or 0.7.0.
- `fuzz.py`: 12,800 odd, repeated or abandoned calls, with discards, wipes and a retirement. No traceback.
- `moved_contents.py`: seven moves to another file system under load, all noticed, none lost. rsync is not installed, so it is untested.
- `no_ca.py`, and `--key` in both spellings.

## Second reading (by reading only)

- checker.py is stricter. The doctored tests are as strict on the kept record, and a live run is still checked. But they no longer show that the checker bites on today's replies: a renamed field could turn a check off unseen.
- bed.py is as strict, but removes the parity, so no fleet test reaches a mending.
- test_store.py and test_known_bugs.py: as strict or stricter.
- test_failing_disks.py: weaker by design for a removed folder. In `test_nothing_is_confirmed_after_a_move_to_another_disk`, `folder_too * 10**9` looks inverted. The case of contents alone then depends on the mount's atime, and the other gets both signs.
- what-no-key-can-do: K78 (its own), K79, K80 and K84 hold. K78 (another's) and K80's recordings are unbuilt, as it says. K85 is a failed attempt, and I know no fix.
  "Two copies" holds if EVERY clock in reach is wrong, but the code fails if MOST are. It overlooks that the command sees the clocks disagree, and could warn or refuse. Taking the latest clock would instead favour a fast one.

## Leads

- `Driver.__exit__` ignores an exception from the body of `with driver` in API handlers, and drains. `Radio.receive` still catches every Exception around `on_letter` and `offer_roster`. So not every fault of the core ends a craft.
- `Revocations.keep` does its fsync on the event loop, in the home folder.
- A restore revives the names of craft that were added and retired since, if any craft was stolen. Reads would await them.
- Parity with three power cuts after a running transaction; an unreadable sector leaves the parity stale for good, silently.
- Not run: large radio fleets, collisions, absences over 600 s, an hour's duty account, `demo`'s link.
