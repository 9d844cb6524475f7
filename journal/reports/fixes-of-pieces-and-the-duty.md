# The fixes of pieces, mends, heirs and the duty

My checkout was detached at the fixers' branches (8e06586e, a7652449, 79d702d9, 33e8c976). "Old" is 933a28e2 (`./old SCRIPT`); 0.7.0 was not run. Logs are in `logs/`.

|#|Script|What happens|Promise|Cause|Repeats; control|Now|
|---|---|---|---|---|---|---|
|1|`./net good_sensor_refused_for_good.py [--submit --skip]`|One craft off, a reboot, 3,600 calls on an old feed. Another, well-behaved `Sensor` is refused and never hears `pending`: `NotSaved`, or 0 of 75 batches in 75 s.|7B7, 7D2|`Writer.submit` asked `refusal` before `_is_news`|2 of 2; with no craft off it saves after 11 s|Fixed in 79d702d9; 2 of 2 pass|
|2|`api_by_radio.py --mode crowd`|64 idle keyless callers break a keyed `/v1/watch`.|7L9|`Rationing.admit` evicted the oldest|2 of 2; old passes|Fixed in 539c3e57; 1 run|
|3|`api_by_radio.py --wipe --rows 10`|A craft without saved duty answers no call by radio within 10 s, for the 110 to 140 s tried, even nearly idle.|Regression|`Rationing._await_turn`|7 of 7; old and no duty pass|Fixed in 0ac9e0e3; 2 of 2 pass. Beside continuous downloads 9 of 10 status calls still time out (`--mode download`, 1 run)|
|4|`./net long_mend.py` (printed only, not in its exit code; no `--control`)|A lost disk, 6,000 short feeds, a heal: 100% CPU and no answer for 7 s, then a false "disk is slow". Totals exact.|7B9|Probably `Mending._mend` on the loop; not profiled|3 of 3; old blocks 6 s|**Open**, and old. It blocked twice (17 s) before 79d702d9, and once since|

## Wording to correct

- "A merge of any length ... holds up no batch": see 4.
- "While some craft is away": with all craft up, 3,600 calls within a minute of a boot were refused too (1 run, before 79d702d9).
- docs/api.md says only "repeat later" for `refused`.
- With `--duty` on a radio, 539c3e57 lowers 7L9's 2,000 connections to 666 (read only).

## What held

- `heir_invalid.py`: `pending` before the hand-over, `invalid` after it and after a power cut. Three added craft alone save, also as heirs.
- Long mends ended exact and settled, 3 of 3, one with a kill. Two ran with first shares of 16 kB and had 96 kB of pages; I did not observe `Ahead` itself.
- an earlier tester's load, 5 craft on radios, seed 11: 50,549 checks, none broken.
- 60 aged storms: no `OpenBug`. Seed 770106 failed at a7652449, and passes at 79d702d9.

## Second reader (by reading)

**The storms have gained excuses beside 781baeae's.**

|Change|Verdict|
|---|---|
|`WantOfPage`|**New excuse in CI:** a failure at 781baeae is now an xfail, for any seed. In a lull it needs no bad disk. It skips the rest of that storm. Until 79d702d9 it could also mask `lost`, `off the map` and false accusals; that is mended. The command line still fails. To be as strict, xfail only named seeds.|
|`ShortRoll`|**New excuse in CI**; narrow, beyond two bad disks or retirements.|
|`absences_are_months`|Stricter: it narrows the old excuse.|
|`leave_feeds` in `_heal` (7782311f)|**Weaker** than 781baeae, if a page is lost. Not in keep.md.|
|1 kB of memory a name|An allowance that 781baeae lacked, but only with light links, which it never drew.|
|The simulated sensor obeys `NO_ROOM`|Kinder than the shipped client, so storms could not show find 1. Not in keep.md.|
|`_forgo` gone; 2.5 s on radios; widening only on radios; `is_beckoned`|Stricter.|
|`_PAGES_BYTES` (0, 1000)|Weaker than (0, 0); more than 781baeae had.|
|test_replies|As strict, for the new rule.|
|`keep_only`; test_hand_over; test_tails|The diffs of test_pieces and test_hand_over keep their assertions; test_tails equals 781baeae's. The mutants' scenario was not read.|
|test_years|**Weaker:** pages are exempt, and `MOST_AWAITED` is 32.|

|Proof|Verdict|
|---|---|
|Bounded pieces|Holds, if a traceless rollback must be survived beside a craft that is never retired. A month is a choice.|
|Bounded pages|Holds for a craft gone for ever. It does not cover fleets in which all are heard: lapsing is a fix, with a price.|
|Head without pages|A trade, as keep says.|
|Finished rounds, K18, K64|Not read.|

## Leads

- A sunk craft retired without `--stolen` stops every sweep for good, and `NO_ROOM` does not name it.
- The caps of 32,768 and 36,864; handing over 20 MB on radios; mends above 256 kB of pages; repeats on slow radios.
- The duty over a whole hour, and after an image. Agreement in large radio fleets. 33e8c976.
