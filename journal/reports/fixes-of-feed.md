# The fixes of `feed`
Run `./r SCRIPT [--control] [--old]` (`--old` is 0.7.0). Outputs are in `out/`.

|#|Script|What happens|Promise|Cause|Repeats, control|0.7.0|
|---|---|---|---|---|---|---|
|1|two_pipes_lose_shared_ais.py|Two live AIS pipes, one state folder: 422 of 902 saved (617 with `--untagged --one-craft`), vessels 15 for 20, exit 0|7F15|`Relay._skip_known`: A claims a row and leaves it to owner B, which skipped it as claimed|2 of 2; control 942|No: 923|
|2|restore_loses_piped_rows.py|Slow pipe, full restore, same file: exit 0, 0 of 2000. Also file, restore, pipe (`--pipe-last`)|7F23|`Piped.runs` and `claim` never ask the fleet|3 of 3; control 2000|No|
|3|minute_times_refuse_real_ais.py|New York AIS with times cut to the minute: 4 of 7 days refused|7F9|`Motion._odd_parts`; legs ignore rounded times|Reader and command; control 0|No|
|4|pipe_then_wider_file.py|A pipe, then a file of the same hours with a second lane: that reads 60,026 vessels for 20|7E3|`ledger.stated_by` takes a pipe's hours as stated `_EVERYWHERE`|2 of 2; control 20.0|No: 20.0, though rows double|
|5|stalled_file_then_pipe.py|A file gives up; the same rows by pipe exit 0 with 59,200 of 60,000. The file, fed again, mends it|7F20|`Piped.claim` takes `sent` for saved|2 of 2; control passes|Doubles instead|
|6|pipe_then_wider_file.py --radar|A TTM log by pipe, then as a file: 1200 for 600|feeding.md's new line on pipes|Probably the radar's name, and so its fingerprints, differ by source|2 of 2; control 600|Yes|
|7|udp_broadcast_not_shared.py|`udp://:10110` is refused beside a broadcast plotter (documented). If the feed starts first, the plotter cannot bind. Naming 127.255.255.255 fails too|Needs an upgrade note|`LiveSource._listen`|Once; control names 255.255.255.255|No|

Also newly refused, apparently by design (reader only; gen.py, rd.py, cmp.py): old Marine Cadastre rows with negative courses and anonymised or no ids; UTC times beside a `timezone` column, even "Coordinated Universal Time"; positions alone, every 15 minutes.
Not by design: 1 of 7 days with positions of two decimals.

## Held
0.7.0's ledger with seven kinds of file, same and grown; a killed 0.7.0 UDP backlog (134 of 134); 56 shuffled parts of real AIS through one ledger; four real tables by slow pipe; a killed file, then pipe, then file; no new refusal of single vessels, hours, boxes or noisy trackers among 1,410 tables.

## Changed tests (by reading; not run)
|Test|Verdict|
|---|---|
|feeding.py `spooled`|As strict: new encoding|
|receivers.py|As strict. The new `stated_s` equals `until_s`, so the real lag of up to 30 s is not modelled there|
|test_no_row_lost.py `owner_of_all`|Same assertions, but only for an owner that `is_alone` with a fresh `until_t`|
|test_live_sources.py, shared port|**Weaker:** `udp://:10110` became the broadcast address; see 7|
|test_mavlink.py, stream cut anywhere|**Eased:** three rows for four. It follows a documented change, but a first-ever start also drops that row|
|test_mavlink.py, autopilot places radar|Stricter on misplacing, **narrower** otherwise: with two vehicles, targets now need `--mavlink-system`|
|test_mavlink.py `frame`, `heard`|As strict; the default component went from 0 to 1|
|test_tables.py, unexplained speeds|Stricter: a refusal for a warning. That refusal is the one in find 3|
|test_ownership, test_restores, test_same_rows, test_watching, test_misread_tables, test_ports|Additions only|
|adapted keeping/full_keeper_blocks_anothers_reads.py (the only one that differed at 10:21)|The verdict is unchanged, but the **set-up is weaker**: any save slower than 0.7 s passes for a full disk, so on a busy machine it can pass without its trigger. Show that it still exits 1 on 0.7.0|

## Leads
Two pipes of the same hours with partly the same vessels (density); a pipe's claim on rows that are then rejected or given up; a reused id after a rest gives 20.8 m/s for 5 from positions (reader only; 0.7.0 gives 5); damaged backlogs; discards; live MAVLink; `Fleet.confirm` waits without end.
