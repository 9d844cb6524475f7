# The last fixes: the ledger, the map page and saving

`./run new|old SCRIPT [--control]`; `old` is 0.7.0. Outputs are in `out/`.

|#|Script|What happens|Promise|Cause|Repeats; control|0.7.0|
|---|---|---|---|---|---|---|
|1|`ledger_files.py xmove`|Three running craft's data is moved by `mv` to another file system. Saves go on, `/healthz` 200. After SIGTERM and a start at the new place, **10 of 40** count. The ledger was written anew at the old path.|replication.md: "If its folder is moved... it saves nothing more". Three disks, so beyond 7B4's two.|`stamps.py`, `Stamp.fate`: copy and unlink reads as REMOVED; `Store._inspect` rewrites.|2 of 2; 40|Yes: 10|
|2|`list_ignores_the_hour.py`|Under Hour the list gives two lanes 50% each, at 08 and at 20. The API has 39.3 and 0.7 vessels. The idle lane is drawn as an ordinary one (`out/h8.png`).|map.md, Hour; its fixer: "The list and the lines follow the hour"|`legend.js:140` uses `measurements`, which is all-time.|2 of 2 (two scenes); passes|Yes: 50%. The script exits 0 there only since that API ignores the hour too.|

## Changed tests, against 781baeae
Read only, unless figures are given. Those come from the simulator (`storm_strict.py`, `relay_stats.py`).

|Change|Verdict|
|---|---|
|Storm 238's last demand|**Weaker, justified.** With `leave_feeds` off it fails: after 18 bad disks a fresh call on an old feed gets `unknown`, as promises.md says. None of 36 other storms took that branch.|
|test_relay|**Weaker for one seed, sound.** Same bound and quantile. Of 24 seeds, 0.7.0 misses 6 and HEAD 7; pooled 2.0 and 2.1 s.|
|`may_refuse`|**Weaker on progress**, beyond two bad disks. In 238 it excuses 3 of 6 craft. Any lost page of the origin will do, needed or not; `had` needs only one shared batch, and includes batches merely held. So it does not show that an answer would go backwards. It skips `shortfall` and tokens.|
|`_forgo` removed|Stricter.|
|Storms' memory bound|**Weaker, more than needed.** 2 of 36 aged storms exceed the old bound, by 23% and 16% (155, 232); their bounds grew 5.2 and 3.8 times. 1 kB a name, for 8, would cover these.|
|Every seventh storm|Mixed: a new fault, but those seeds lose their old mix.|
|test_years|**Weaker by design:** growth is allowed, as the narrowed promise says.|
|test_links|"Reads stand": as strict. Two lost-page tests: weaker on progress, stricter on safety. "One link": **weaker**; nothing shows that the link came in place of pages.|
|test_pieces|New since 781baeae; its bound follows from the caps.|
|test_tails|Weaker by 1 s; harmless.|
|mutants|As strict; "beside a fork" removes four terms at once.|
|test_asking, test_map, test_clock, test_floods, test_prometheus|As strict, or stricter.|
|`ANSWERING`|Slightly weaker: a fed fleet may say "No sensor yet".|
|The three adapted scripts|Not reviewed.|

## The proof that added craft must wait
It holds for its case: an origin whose first bundle lacks the keeper. So added_craft_never_keep's two founders must wait, however many craft are added.
It protects own-batch reads (7C4), given that A must answer; it shows no loss of data.
It does not prove the heading, "keeps no batch". `added_wait.py` (once on each release, alike): with founders 0 and 2 off, craft 5 cannot save beside 1, 3 and 4,
though its first bundle lists them, so its roll call would await them.

## What held
- Ledger: touch, chmod, hard links, 41 moves away and back, then SIGKILL: 318 of 318.
- Held maps: five operators, 25,000 points, live map: no failure, at most 1.6 s.
- Columns equal the usual shape in JSON and MessagePack, 0 to 10,000 points, three periods. No scene had `parts`.
- Sensors' states in /v1/fleet through restarts, a lost disk and a row dated ahead.
- Chromium: gates, zones, undo, hours, reload; no script error. A gate under 16 px silently ignores its second click.
- A traceless rollback with 14 feeds of 70 repeats (`k/rollback14.py`): 32,000 rows, settled.

## Not tried
Non-empty `part_*` columns; `accounted` and skip beyond 4,096 (read only); a backup copied in place over a running craft; receivers' states; held maps with `watch()`.
