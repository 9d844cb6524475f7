# Saving, storage and reads, with replacements and stations on radios: wakemap 0.9.0

No saved batch was lost or counted twice. The finds below are not on the list of known bugs. Paths are under `src/wakemap/`.
Each script runs unchanged craft, inside `unshare -nm`, and exits 1 while its bug is there.

## 1. Calls that are repeated at a replacement give wrong counts for good

Scripts: `replaced_crafts_calls_thin_a_lane.py`, `replaced_crafts_calls_swell_a_lane.py` and `replaced_crafts_calls_weigh_a_second.py`.

- **What happens.** With one AIS receiver, a gate of 360 vessels an hour reads **969 (481 to 1,483)**, and one of 1,426 reads **617 (306 to 947)**. With a fast and a slow sensor, a lane of 100 vessels reads 30, and its gate of 1,440 reads 424 (204 to 671). The margins miss, and mostly name no cause.
- **Trigger.** It is ordinary. A card dies, `wakemap replace` is run, and the sensor repeats its 32 calls in doubt at the new craft, as the manual tells it to. The craft's vessels must report at different rates, and the sensor must not state `seconds`. By the code, `wakemap feed` states them, and is spared. The error is in those calls only, so it is largest in a young map or in water that was seldom watched. A run with random faults led to it.
- **Promise.** 9E19, 9B10, 9O5, and the margins of 9O16.
- **Cause.** `node/writing/learners.py`, `_learn`, folds every call of a retired craft as `scattered`. `model/learner.py`, `_scattered_s`, then gives every row one weight, `Statistics.row_s`, which is the mean of all the craft's sources and vessels. It does so even when one craft gets all the calls in order. The journal noted the slow sensor in 0.8.0, and says that a later design mended it.
- **A second way.** If the new craft lacks the old one's summary, as when its keepers are laid up, and the sensor has no watch, each row weighs one second. One even lane of 1,440 an hour then reads **330 (157 to 527)**, also after the merge. The journal lists this as left, but the manual does not. With the keepers home first it reads 1,413.
- **Repeats and control.** Each script failed 2 times of 2. With a restart in place of the replacement, the gates read 380, 1,358 and 1,399. With a replacement and only one rate (`--alone`), the gate reads 1,460.

## 2. An orderly retirement ends a roll call too early, and calls a saved batch lost

Scripts: `hand_over_ends_roll_call_early.py` and `hand_over_gives_false_410.py`. Both run on radios, and on direct links with `--wires`.

- **What happens.** After **one** lost disk, a craft answers with **1 of its 21 saved batches**, and `left_out` is empty. In the second script, a saved batch's token gets **410**, "no craft of the fleet has any more", while three serving craft count it. A client then drops that part of its token.
- **Trigger.** It is uncommon. A craft saves with two keepers out of range, and then loses its disk, or is shut out. The two keepers come home, are retired, and hand over, while the craft that is asked is out of range. It then hears the new roster before the heirs' news. On radios that is the rule, since the roster comes with the key, and the wrong answers last 0.4 s on an idle channel. On direct links the command must reach its API, and they last until the links heal.
- **Promise.** 9C6, 9A9, 9C3, 9E3 and 9E7.
- **Cause.** Once a craft is shut out, it leaves `Members.yet_to_hand_over`. `replication/saving/roll.py`, `_is_heard`, and `fetching.py`, `is_lost`, then believe the heirs' `Answer` and `Lacked` notes from before the hand-over. Nothing ties a note to the roster under which it was made. The rosters here are current, so this is not the find of the report `ledger`.
- **Repeats and control.** The first failed 4 times of 4, and the second 3 of 3, on both kinds of link. Both pass if the keepers come home and are not retired.

## 3. On a narrow radio, a replacement answers no read for minutes

Script: `replacement_answers_late_on_radio.py`, which makes its own namespaces. This confirms a lead of the report `waves`.

- **What happens.** The new craft saves after 4 s, but answers its first read after **170 s**. In another run it still refused when the script gave up after 120 s.
- **Trigger.** It is ordinary. Of 36 boats with six hours of history, eight run on the recommended 64 kbit/s, in range and without loss, and one is replaced.
- **Promise.** 9E18, "answers reads within seconds". The manual's wait for lists of boots does not cover it, since this fleet has had only a few boots.
- **Cause.** By the code, `replication/spread/listings.py`, `_review_targets`, awaits every craft's whole summary before `Recovery.on_pulled` lets it read. The refusal names "a full exchange with another craft". The same wait holds up saves after a lost disk, in the report `waves`.
- **Repeats and control.** It failed 2 times of 2. A restarted craft answers after 4 s.

## 4. Two running copies answer reads on slow radios

Script: `copies_answer_reads_on_slow_radios.py`.

- **What happens.** Long after each has heard of the other, both copies answer reads for a second or two at a time, and those lack one or two batches that their craft has saved. That was 33 and 51 of about 970 reads, and 15 with the copies side by side. Between half and nine tenths of the refusals do not name the copy, and some tell the operator to await craft that are running.
- **Trigger.** A cloned card runs among nine craft in a line, with `--radio-kbit 64` and 10% loss.
- **Promise.** 9D7 and 9C6.
- **Cause.** `replication/members/own_card.py`, `copy_at` and `is_beside_a_copy`, want three rival cards in 20 s, and the last within 5 s. Those times do not stretch with the radio's beat, so roll calls end between two rivals.
- **Repeats and control.** It failed 3 times of 3, once with the copies side by side. With `--radio-kbit 300` it passed 2 times of 2.

## 5. A station publishes a batch in a round that has finished

Script: `relayed_save_outlives_its_round.py`. This confirms a lead of the report `ledger`.

- **What happens.** All craft show `finished` as `{"before": 2, "batches": 1}`, and later as `{"before": 2, "batches": 2}`. The stream of the late batch does not come back into `version`. Counts stay exact.
- **Trigger.** It is uncommon. A station that relays a pending save is cut off, and returns after that save's craft has lost its disk and ended its roll call.
- **Promise.** `promises.md` lets `finished` be early only after a traceless rollback, beside an unknown copy, or for a retired craft. It also says that no promise depends on a station (9G3).
- **Cause.** `replication/saving/saves.py`, `pass_on`, keeps a relayed save in memory without limit, and `roll.py` asks no station. By the code, a craft with a full disk does the same, since `Roll.answer` looks only at the ledger and the replica.
- **Repeats and control.** It failed 2 times of 2. It passes if the station is restarted first.

## What held

`load.py` and `check.py` are those of `ledger`, with moving patrols, members that have both a radio and a wire, and the fault `replace`. Seven runs of 5 to 10 members, five of them on radios, had 70,955 puts, 9,606 saved calls and 40,308 reads.
The faults were kills, pauses, partitions, one-way and lossy links, power cuts on ext4, full, frozen, damaged, lost and restored disks, images, running copies, `add`, `retire`, `discard` and `replace`. One run had nine bad disks.
The radios of these runs had range and loss, but no limit of rate and no collisions. No errors were planted in the changed checker.

- Six runs ended on the exact counts of batches and rows, and the seventh within its calls in doubt. All ended with nothing in `off_map`, `coarse` or `left_out`, and with one digest.
- No read went backwards, missed its token or lacked its craft's batches, and equal digests gave equal answers.
- In one run all links led through a station. A busy craft there saved under three batches a second, which is N64, and 17 of its calls were still in doubt at the end.
- A partition of eleven minutes on radios, with one craft paused throughout, healed on all 1,720 batches (`long_partition.py`).
- A fleet that lost every craft came back from a station's backup alone, on both kinds of link. All 240 batches counted once, though sensors had repeated old calls first (`station_backup_alone.py`). There too, `finished` grew under one `before`.
- With one rate of reports, a retired craft's calls gave the right counts in any order, at one craft or at six, and also on a new lane.

The checker's other complaints were read by eye. Most came from its taking a station for a keeper, a replacement for a craft that had long run, or a full disk for a sound one. The rest are among the leads.

## Leads without time

- A run of 36 members with `replace` gave no record. One `replace` failed beside other faults after it had retired its craft, for a cause that was not recorded, and the harness then hung. So replacements among 32 or more craft are unchecked.
- On radios, 73 replies took over 6 s, and up to 11 s, mostly beside full or frozen disks. Starvation of the shared cores is not ruled out. `Reach.patience_s` allows fifteen beats, where 9B9 says twelve.
- A lane without a watch read 19 vessels for 16, within its margin, after its retired craft's calls went to five others with 14 repeats. After nine bad disks, one lane read 11.3 for 10, and another had 564 of its 570 rows in its pattern. None of these was traced.
- A craft that saves through a station adds "too few craft are in range. Or do two craft share an address?" to its refusals, though it is saving.
- Only read: `Saves.on_kept` counts any craft that answers as a holder. A replacement at an old keeper's address might so be counted before it is admitted.
- Only read: a roll call asks only for the caller's own heads, and not for the calls that it has saved for a retired craft.
- Only read: after a roll call has ended, `Origin._new_stream` skips no rounds. That is why a station's backup brought rounds that had already finished.
- Not run: an heir that is stolen after a hand-over, a never-used archive that is installed twice, and anything under `--duty`.
