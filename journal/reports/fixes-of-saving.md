# The fixes of saving and reading at db66027b

Run as `./net SCRIPT [--control] [--old]`. `--old` runs 0.7.0, which has none of the five finds.

|#|Script|What happens|Promise|Cause|Repeats; control|
|---|---|---|---|---|---|
|1|`upgrade_renames_page.py` [`--lose`]|0.7.0 seals a page and is killed before its next checkpoint (15 s). Upgrade, one more seal, another kill. With no bad disk, laid-up craft refuse all reads, and keepers give 503 to an old token and call it lacking. **With one lost disk the fleet counts 2, or 521, of 801 saved batches**, and the keepers that hold the rest are told to empty their folders.|7A7, 7B4, 7D4|a1560d69: msgspec encodes `Link.idle` even if empty (9 fields for 8), so `Chain.seal` names the same links differently. A replayed `heard` step gives the replica one name, and the ledger has the other. A keeper builds on the ledger's, and nobody derives that page.|3 of 3, and 2 of 2 with `--lose`; a clean stop passes. An earlier draft, in which a checkpoint seems to have intervened, passed.|
|2|`rollback_with_six_feeds.py`|One traceless rollback in a partition; six feeds repeat 70 calls each. 3,600 of 16,000 rows are off the map 60 s after the heal.|7B5, 7B13|4549cb7a: `Cold._trim_guests` drops every single in a block, for all but four feeds, though the disk has room.|2 of 2; four feeds pass.|
|3|`heir_takes_what_craft_calls_invalid.py`|Default settings. An heir folds 500 rows; the unaware retired craft says 413 `invalid` to the same call. Cut up, 501 rows count as 1,001.|7B7|6a5541e5: `Writes._most_rows` allows 2,000 on any retired feed.|2 of 2; 200 rows pass.|
|4|The same (printed only, not in its exit code)|After a finished hand-over, an heir reboots with one craft off. An invalid call is `pending` 20 s later; it was 422 before.|7D2|`Members._retired_at` is per boot, so `is_unaccounted` is true again.|3 of 3; 422 with all running.|
|5|`retired_feed_refused_for_good.py`|A sunk craft is retired. Calls with `skip` beyond 4,096 get 429 for the 70 s tried, "until all craft have been heard or retired". All are.|7B10|`Keeper._trim` keeps `yet_to_hand_over` unsure for ever.|2 of 2; `--stolen` passes.|

## What held

- Four runs of `storm.py` (100 s; interleaved and idle feeds, repeats, kills, pauses, partitions): rolling upgrades from 0.7.0 and from 0.6.0 (two lost disks), full keepers, full relays on a line. 14,788 batches, exact; no read went backwards.
- `record/load.py` on radios with `--churn`: 77,781 checks. A direct run broke 7D1 and 7D4; the samples that I read await a craft whose `add` failed and that never ran (K60).
- `held_*.py`.

## Are the changed tests as strict?

|Change|Verdict|
|---|---|
|ece4bfab `checker.py`: `_forgo` and `excused` gone|Stricter.|
|ece4bfab `may_refuse` in `checker`, `fleet`, `storm`|**Weaker on progress**, beyond two bad disks only. It follows the new rule, but is wide: any lost page of that origin excuses the refusal, needed or not, and skips `shortfall` for all origins. Nothing checks that an answer would have gone backwards.|
|ece4bfab `footprint`, `years`, `answers`, `test_years`|**Weaker by design:** pages no longer level off; only `test_years` bounds them (40 bytes a boot). 7D6 needs rewording.|
|ece4bfab `faults`, `storm` (caps), 6a5541e5 `caps`, a1560d69 `caps`|Stricter.|
|ece4bfab `test_links`: reads stand; set-aside head; renamed caps|As strict, for the new rule.|
|ece4bfab `test_on_radios_it_fetches_one_link`|**Weaker:** `Pages.tick` is patched out, so it no longer tests the product as shipped.|
|ece4bfab mutants|Two added, but **the one that cleared `withheld` was replaced**, though that rule remains. Restore it against the lost-page test.|
|6a5541e5 `faults`, `storm`|Mixed: `outlive` now occurs only in one seed of seven, and those have only one other kind of fault. Kept seeds with `% 7 == 1` test something else.|
|6a5541e5 and 0fbb6e33 `footprint`, `storm`|**Weaker, twice:** with light links (about 60% of storms) pieces, and then the whole ledger and `Cold`, are outside the memory bound, just as 4549cb7a made pieces unbounded while unsure.|
|6a5541e5 `test_a_lost_disk_answers_without...`|**Weaker by design:** two craft must refuse, and are stopped before the end.|
|6a5541e5 `test_openapi`, `test_migrate`; `test_views`, mutant's signature|Stricter; the same.|
|4549cb7a mutants|About as strict. "And beside a fork" removes four terms at once, so `forked`, `missing` and `retired` have no mutant of their own.|
|8e2a271b|Changes no existing test.|
|a1560d69 `test_links`|Stricter, but nothing pins a page's name to 0.7.0's (find 1), and the feed-for-each test no longer reaches a page.|
|0fbb6e33 `test_keepers`|Only adds.|
|26fdf1aa `test_pieces`|**Weaker:** 20 pieces became 40, and the change has no test of its own.|
|54e8ecef `test_migrate`|Stricter.|
|Adapted `keeping/full_keeper_blocks_anothers_reads.py` (the only one that differs)|As strict: fails on 0.7.0, passes now. A good save slower than 0.7 s would make it pass without its trigger.|

These are from reading; I ran no mutant or unit test.

## Leads (not run)

- Find 1 after a clean stop on radios, whose checkpoints keep steps. 0.7.0's landmarks may also fail their checksums.
- `wakemap feed` after a restore should hang on find 5 beyond 4,096 batches: `repeat` makes the 429 `pending`.
- While a roll call awaits a craft gone for good, no keeper trims the caller's pieces (7D6).
- Upgrades with pages that 0.7.0 has deleted; keepers on several machines; a step back to 0.6.0.
