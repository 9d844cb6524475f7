# The core, on colliding radios, with real power cuts, and in old fleets (eb976789)

No batch was lost or counted twice. One find leaves saved rows off the map for good. All ran on unchanged craft, through the API and the commands.
Run a script as root with `./run SCRIPT [--control]`. `logs/` has the outputs. Causes were read in the code, and not proved by a patch. Paths are under `src/wakemap/`.

|Script|What happens, with figures|Promise|Cause (file and function)|Repeats; control|
|---|---|---|---|---|
|`heir_discards_good_rows.py`|A craft is discarded once, learns afresh, and is later retired while its keepers are off. Its 32 calls in doubt are `saved` at another craft, but **all their 640 good rows go to `other`**: 1,197 of 1,840 are on the settled maps. No disk is bad. It was an untried lead of `record/`.|7B5, 7B10, 7H7|`node/writing/learners.py`, `_learn`, takes the generation from the body, which is empty when an heir lacks the fine one. The mend then discards that sum as generation 0.|2 of 2; 1,840 without the discard|
|`repeated_calls_jam_a_small_fleet.py` [`--craft 16 --air 300 --wait 180`]|Craft that hear only one craft in the middle all restart, and each sensor then sends 32 calls on its old feed. **Most save no fresh batch, even on new feeds, for minutes.** Eight on 64 kbit/s took 356 s, and in another run six had saved none after 170 s. With 8 calls each it took 120 s (once). Sixteen on 300 kbit/s took 133 and 162 s. A star is the worst shape: a line of six on 64 took 41 s, and a star of eight on 300 took 45 (once each). K52 has large repeats, but only as 51 s among 300 craft.|7D2, in time only: it does end|`replication/saving/writer.py`, `_on_folded`, makes a piece for each guest. `saves.py`, `_message`, puts all of a save's into one letter, and the writer folds nothing until it lands. 32 to 55% of receptions collided, against 15 to 18% in the controls.|3 of 3 on 64 (six or eight craft), 2 of 2 on 300; on a new feed 15 to 27 s|
|`wide_ais_with_breaks_miscounts.py`|**No fault.** A sensor states the harbour's 1,600 squares, in 24 sorties. For all time, a lane of 20 reads **24.6**. `watched_s` is 600 to 12,389 for 7,200, and over a tenth off in 957 squares. Of 40 points 1 km outside, 28 count as watched. In the model alone it begins at the third sortie, and 625 squares were right. By the code it takes over 950.|7E3, 7E4, 7L4|`model/publish/merging.py`, `Kept.bound`: each square may have four stays, and those beyond 3,800 are pooled into discs of 16 km tiles.|2 of 2; exact without breaks|
|`old_craft_hands_over_for_ever.py` (8 minutes)|On 300 kbit/s, a retired craft with **36 boots** behind it has no heir after 250 s and 738 kB. The heirs reboot every 100 s, which is far oftener than real sorties. At that rate a full disk of pieces (the code says 5 MB, after a week) needs over 80 minutes, so 25-minute sorties should never suffice. That was not run. Heads go first, and no missing batch was shown. The harm is the air, and that the craft is not shut out.|7H5, 7H6|`replication/saving/bequest.py`, `_own_items`, sends every piece to each of three heirs. `node/links/group.py` allows 3 kB/s in all. `estate.py` forgets its place at a boot.|2 of 2; with 2 boots, 11 s and 33 kB|
|`lost_disk_saves_in_a_finished_round.py`|A lost disk boots beside two craft that have missed over 1,024 of its rounds. It saves 30 batches in round 1026, while the fleet says that all below 1029 are **`finished`**. After the heal that count goes from 859 to 889, and the stream is not in `version`. Totals are exact. In the script, an earlier move of the folder stands for two months of boots. This is not among the manual's cases of an early `finished`.|7C1; api.md on `finished`|`replication/saving/origin.py`, `_new_stream`: `_UNHEARD_ROUNDS` is a guess.|2 of 2; round 2054 if the two have heard|
|`old_token_is_refused_page_by_page.py`|A newcomer that has the fleet's digest says "behind the token" **9 times, for 27 s**, to a token that is 3,000 feeds (about 320 boots) old. Minor, since 7C2 allows a 503. It was a lead of `keeping/`.|7D4, loosely|`replication/state/replica.py`, `reflects`, asks for one page at a time. A page that comes does not wake `node/reading/admission.py`, `_wait_for`.|2 of 2; no refusal|
|`small_radio_fleet_never_settles.py`|Six radios stop saving 5 s after a partition heals. After 75 s `holding_back` is still 2, and `totals` null. By the code that lasts until a batch, a boot or `settle`. They do agree.|7D8|`replication/saving/settling.py`, `_is_due`: one window, from 10 to 13 s, which any leap in the last 30 s vetoes.|2 of 2; 10 s|

## The record

`load.py`, `check.py` and `rig.py` are those of `record/`, extended by a channel with carrier sense and collisions, power cuts (an ext4 image for each craft, shut down without flushing), lanes that two to four craft share, and a roster of 300.
Six storms of 6 or 8 craft (five on radios of 64 to 1,000 kbit/s) had **244 power cuts**, pauses, partitions, one-way and lossy links, and drew from lost, old and copied disks, discards and retirements.
They had 110,844 puts, 15,152 saved calls and 48,441 reads. `check.py --plant` found 20 of 20 planted errors. Two storms and other scripts shared four cores, so their timings prove little.

|Promise|Result|
|---|---|
|7A7, 7A10, 7B1 to 7B4, 7B6, 7B7, 7B11, 7B14|Held: exact final counts at 40 craft; 16,031 places; 3,826 calls in doubt all ended saved; 1,839 repeats. 7B1 only as "two others were in reach".|
|7B5, 7B10, 7D3, 7H7|Held on 29 lanes. **Broken** by the first script.|
|7A9, 7C1 to 7C11|Held: 12,027 exact counts; 11,790 tokens; 34,063 reads for order and own batches; 21,675 pairs with one digest; 13,343 reads after events; 2,219 held reads.|
|7A8, 7D1, 7D6, 7D8, 7D9|Held on 339; 40; 306 (direct links); 34. 7D6 is only the size of `version`. 7D8 is **broken** on radios by its script.|
|7B8|69 of 6,157 were out of order, at overloaded craft that had taken a new name. That fits the known `other_feeds_end_a_feeds_order`.|
|7B9, 7D2|1,553 of 26,963 answers were late by the checker's bounds, and 1,032 of 8,531 calls at a joined craft were not saved at once. Those that I looked at were backlogs after restarts: the second script, the known backlog of several feeds, or starvation.|
|7D4, 7D10|3 of 15,740 reads were refused, 15 s after a power cut on 64 kbit/s. In 59 of 622, a craft that had been off for 20 s was not called unreachable (roster of 300; one spell followed a heal). Neither was traced.|
|7E1 to 7E6, 7Q3, 7Q8 to 7Q10, 7L1, 7L6|Every shared lane that was long enough to judge ended within 5%. One unshared lane without ids read 92 for 24, which fits the known `several_feeds_multiply_vessels`. The runs are too short to show the known fault of `at`.|
|7H5, 7H12, 7H13|Only through the final counts.|

**A record of clients cannot show** what is on three disks or machines (7B1, 7B12), the design (7A4, 7A11), bounds on memory and disks (7D6, 7L9, 7L11), airtime (7D12 to 7D16), or what is on the wire (7S3, 7S4, 7S7).
**It could, but this one does not:** scale (7A1, 7A5, 7L12), 7A6, 7B13, 7C12, 7C13, `?stream=`, expiry of holds, 7D7, 7E7 to 7E15, and the other 7Q, 7F, 7G, 7H, 7L and 7S.

## What else held

- `shapes.py`: stars of 6 to 20, lines of 8 and 10, and 10 drifting craft, on colliding radios of 64 or 300 kbit/s. All 3,840 batches were saved, and all agreed within 2 s.
- One craft alone that repeats 32 calls after a restart, on 64 kbit/s, took 6 s, or 15 s through a relay.
- In the model alone, so no proof: three to twelve weeks of sorties, with shared lanes, changing sectors and a resumed learner, kept `vessels` for all time within 6%. Lanes opened and closed rightly.
  125 random worlds with mends, guests and discards raised nothing, and a reused fuser gave the answers of a fresh one.

## Leads

- The generation 0 of the first find should also strike a restored craft whose neighbours were laid up since before its discard.
- A hand-over sends pages and the newest pieces last. A head or mend that needs them should wait for all the rest.
- In the model alone, over 3,800 squares make each step 6 to 12 kB, and 1,245 make each sortie's first 10 kB. Not tried on a radio, nor with `feed`.
- In the model alone, a lane that ends equally far on both sides of a radar cuts its range, so watched water beyond has `watched_s` 0 (`stated.py`, `_reach`), with no lost disk.
- After months, a listing of 64 craft should exceed half a frame and go in pieces, and a full `Wants` may not fit its frame. It needs an aged fleet of 64 or more.
- Not run: gateways with collisions, `--duty` with repeated calls, over 2^32 rows, and power cuts with learners large enough to turn the journal's laps often.
