# The fixes of radios, duty, key changes, hand-overs

Real craft on TAP links without collisions, on a busy machine. Causes were read, not proved by a patch. `./r new|old LOG SCRIPT` runs a script on HEAD or 0.7.0.

|Script|What happens|0.7.0|Promise|Cause|Repeats; control|
|---|---|---|---|---|---|
|`overheard_retirement_silences.py`|Three connected craft overhear a roster over a one-way link, and the teller leaves. They save nothing for 39-40 s on 64 kbit/s (`--duty 0`), and 113-114 s with `--duty 1`|No: 11 s, 15 s|7D2, 7D1|`group.py`, `_on_page`, `_on_unread`: `expect(_AWAIT_KEY_S * _slow)`, formerly 8 s. It runs on when no holder is heard any more. By arithmetic 224 s at `--duty 0.1`|4 of 4; 3 s|
|`hand_over_under_duty.py`|At `--duty 2.8`, members lack a returned retired craft's saved batches for 51-55 s (55 kB sent)|No: 14-18 s|7D1, 7H6|It sends no frames, so `Bursts` gets no echo or trust, and `Airtime.take` holds it to the even pace, shared among three heirs|2 of 2; without a duty 8 s|
|`retire_along_line_under_duty.py`|Plain `retire --stolen`, lossless line of six, young fleet, `--duty 1` on 64 kbit/s: a save takes 29-42 s, agreement 43-61 s (66 with 10% loss). One run each: 19 s after 150 s idle; 11 s at 2.8%; 10 s on 300 kbit/s|Young: no, 3 s. After 200 s idle it had not finished at my timeout, some 115 s on: worse|7D1|Not traced. Probably questions await turns of a lengthened beat, and unproved `Bursts` hold back hellos and pages|4 of 4; 8 s|

## Held
Seven heals of 6 to 8 craft (32 to 300 kbit/s, up to 30% loss, 0.3 s delay, duties of 0.1 to 2.8): exact counts, and the last change of a digest within 19 s, watched for 50.
A line of ten at 1% of 64 kbit/s took just over 30 s, once; 0.7.0 had not agreed in 150.
Young fleets under tight duties save more slowly than in 0.7.0 (one run each): slowest 26 s for 6 at 1% of 64; 40 s for 3 at 0.1%, where first reads took 32 s for 7.

## Changed tests
|Change|Verdict|
|---|---|
|test_hand_over, second bequest|Same assertions, another case: a full heir with no fresh checkpoint is dropped. The old form passes on HEAD (run). Keep both|
|chaos/test_limits|Stricter|
|test_poor_bridges, test_slow_key_change|Stricter. The latter still checks only a median of five|
|test_relay (Head, `send`)|As strict|
|air_model, air_channel, air_tapes, modelled_sensor|Mixed. Cards, repeated calls and awaiting saves are harsher. Boots over 5 s, for 2, thin the burst but start later: not plainly harsher. Repeated calls are left out of `on_saved`. `--world mixed`, which the notes' patrol figures use, has fewer cells; the default is unchanged|
|test_group's Air|As strict for the old tests. The new spent-duty test went from an aside each 3 s within 45 s, to one each frame within 20 s: more turns, but only for what waits. 2,200 B letters match the doubled pace|
|test_choice_of_heirs (NOT LISTED; new since 0.7.0)|Weaker: 9a8d8df5 changed "no Bequest" to "no data", and a partition to a stop. The old form passes on HEAD (run). Restore it|
|test_even_radios (not listed; new)|Tightened. Its 150 s is still loose, for 100 measured|

## Leads, only read
- Settling counts 10 s from the last *step*, which a slow catch-up renews: a digest might change after 30 s.
- `OtherTraffic`: own packets that the kernel drops hide as many of other programs'. It assumes Ethernet headers on a TUN.
- `interfaces.towards` ignores routing by source.
- Not tried: collisions, radios that pace themselves, mixed duties, gateways, full heirs, rollbacks, `health.py`.
