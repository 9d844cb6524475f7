# The bytes of a save on radios

**Little was gained.** One design took most of a save off the air, and was taken back because it gave wrong answers after two bad disks. What stays is a shorter form of the usual save.
Every promise of saving is as it was.

## The problem

A save takes two differences to three keepers: that of the head's fine body, and that of the boot's piece. A keeper that is new needs both bodies, which we call a save *afresh*.
Among 300 day-old patrols these took 19 of 51 kbit/s, once settlings and leaps had been cut. They were also the chief suspect in young fleets, and among craft that change sector.

Unless said, figures are single runs of `benchmarks/air_model.py` with `--kbit 300 --loss 0.1 --detail 1.5`, and 75 craft at the pace of 300:

```sh
python benchmarks/air_model.py steady --craft 75 --set pauses._LARGE_FLEET=0 --set airtime._FLEET_OVER_CROWD=3 \
  --kbit 300 --loss 0.1 --detail 1.5 --motion patrol --boot 10 --warm-up 45 --up-s 1500 --seconds 240 \
  --tape-s 2400 --seed 303 --cache FOLDER
```

The busiest channel of so few craft moves by several kbit/s between runs. So we compare the bytes a second that the mean running craft sends for saving. Ten of those are about 1 kbit/s on a channel of 13 senders.

## Where they go

| Day-old patrols, B/s for each craft | Before | Now | Floor | What sets the floor |
|---|---|---|---|---|
| Differences of the piece and the head, sent once, with their names | 56 | 52 | 49 | A piece's is 250 B after a minute and 100 after 40. A head's is 38 |
| Their repeats | 33 | 35 | 22 | Three keepers that each lose 15% need 1.46 sendings. We measure 1.6 |
| Saves afresh | 26 | 26 | 15 | An oracle's choice of keepers, and no overhead |
| Acknowledgements | 13 | 13 | 4.5 | One mark of six bytes from each keeper |
| **All** | **129** | **126** | **91** | |

**In a first boot the piece is the head,** so only one difference goes. In the model's hardest world that is 250 B, and saves take 15 of about 95 kbit/s in a cold start of 300.
On 300 real patrols, in the lighter world `patrol`, they took 3 to 6 kbit/s, and new keepers under 2. **So the suspicion was wrong:** a young fleet's load is detail, names, and the wholes for craft that take off.

## What each change gave

| Change | Result | Verdict |
|---|---|---|
| The usual save in [digits](../src/wakemap/replication/spread/usual_saves.py), in place of MessagePack | A save of 224 B now takes 209. Its names on the busiest channel fell from 1.3 to 0.8 kbit/s | **Kept** |
| [Bare pieces](#bare-pieces-which-lost) | Day-old: 129 to 75 B/s, and the busiest channel from 31 to 25 kbit/s. Second boots of three-minute-old craft: 268 to 147, and 50 to 36 | **Taken back** |
| The same, and new keepers get an earlier fine body in place of the piece | A save afresh of 5.6 kB took 3.3. With the digits, 71 to 55 B/s over 100 s | Went with it |
| Repeat a save only once the keeper has been heard without an answer | 277 B/s for 268. Only a sixth of the repeats had been needless | Dropped |
| [Send a new keeper its save afresh unasked](patches/afresh-unasked.patch), so that several share one | 128 B/s for 126. A boot meets its keepers one at a time, so they still shared none | Dropped |
| That, and go up to five keepers whenever two are left (an experiment, not kept) | Craft that change sector: 521 B/s for 376 | Dropped |
| A pause of 6.5 s between saves, for 3.5, in a cold start | Saves: 166 to 130 B/s. The busiest channel: 35 to 31 kbit/s. The p99 of delay: 9.8 s for 7.4 | Not taken here |

The shorter saves shifted the timing of the test that a backlog leaves room on a fast radio, and took it to 1.16 of its budget, against a limit of 1.15. Six seeds of release 0.8.0 already gave 1.04 to 1.15:
a tutor's 55% of a proved 1,000 kbit/s left no slack for the others' frames. A tutor now assumes at most 900, and eight seeds give 0.93 to 1.08. That slows a backlog by a tenth, and only on a radio that is faster than 900 kbit/s and was told less.

## Bare pieces, which lost

[The patch](patches/bare-pieces.patch) has the code, its tests, and the four tests that it fails.

**The idea.** Both differences tell of the same rows. So a keeper got only the piece's counts and watch, in 10 bytes, and kept the fine body and the piece of one earlier save.
A mend that lacked the origin's own piece subtracted the two fine bodies. The invariant was that every batch between them is of the boot's own feeds, which each keeper checked. A save with a guest sent the piece itself.

**The protocol was right.** In 216 storms on radios, every keeper's piece equalled its writer's. A rollback followed by the loss of that disk kept every row, also on 12 real craft.

**The subtraction was right in all that we measured.** Against a learner that had seen every batch, a mend's vessel time was within 0.13% in ten young worlds of eleven, and its mean velocity in each square within 0.03 m/s.
The eleventh was 2.8% low, as its own head had been. A first version had been 0.2 m/s off where the learner had given a component's id to another lane.

**But a body is more than its cells.** An independent reader compared answers, and not sums. After two bad disks:

| Question | From the piece itself | From the subtraction | Cause |
|---|---|---|---|
| A lane in its rush hour, which has 25 vessels | 23.6 | 4.8, with a margin of 2.2 to 11 | The components' timetables were neither sent nor subtracted |
| A lane that began in a young boot, now | 19.6 | 10.3 | Pulses are means over the head's watch, and were read over the piece's |
| The 360 rows of a new lane against an old one | All on the map | 18 in `other` | Rounding was taken for rows that had moved |
| A lane, after keepers had changed late in the boot | Listed | Missing, with 400 rows in `other` | Its vessels were taken off the earlier piece, and not given back |

Nothing in `status` said so. Each could have been patched, but every later field of a body would have needed its own subtraction, in a path that almost never runs.
**Our mistake** was to check the quantities that we had subtracted. The simulation could not show it either, since its bodies subtract exactly.

## What cannot pay

| Idea | Why not |
|---|---|
| Code the piece's difference given the head's | An old head's has 38 B, and so explains little of the piece's 120 or more. A young head's cells are cut otherwise than its piece's. Not built |
| Stop sending the piece once every craft has been heard with one head | It is not exact. A second copy that was cut off may go on without pieces, after the first has merged its history and stopped too. One lost disk then leaves their merge without a piece. Among patrols it would also come only after half a sortie |
| Send only the piece, and add it to the last boot's head when needed | A keeper could then not settle a head to the same bytes as its origin |
| Choose keepers that will stay | By geometry alone, patrols change keepers 12.8 times in 3,000 s. Exact distances give 11.4, a liking for craft that have just taken off 11.8, and an oracle 7.3. Craft that change sector: 25, 25, 24 and 13 |
| Two keepers, for three | 1.33 sendings for 1.46, and a third fewer marks. But every change of keeper would then stop the saves |
| Parity over several saves in place of repeats | At 22% loss, 1.5 sendings for 1.71. But 28% of saves then need a second round, for 12% |
| Shorter marks | Four bytes would pass for a keeper's word by chance about every 70 days among 300 |
| The save's step as the flood's first hop | It is 3 to 5 B of a save, and may not spread before the save has three disks |

## Craft that change sector

**They miss their target of 70 kbit/s by a factor of three, and no design of saving alone would reach it.** These bodies are eight hours old, and the model uses `--motion roam --age 8 --up-s 500 --off-s 400 --tape-s 1000`.
Such a craft changes a keeper every two minutes, and a save afresh has 15 kB.

The best design that we know lets a new keeper store differences without their base. We emulated its gain, by handing the bodies of a save afresh over outside the air.
That is too kind, since it would still need a whole body for each sortie. It is also too harsh, since saves that keepers finish, and those that fit no base, still went in full.

| | 75 craft, seed 305 | Emulated | 300 craft, seed 306, 100 s | Emulated |
|---|---|---|---|---|
| Saving, B/s for each craft | 376 | 244 | 496 | 309 |
| Of that, long messages | 146 | 11 | 240 | 37 |
| **The busiest channel, kbit/s** | **78** | **68** | **216** | **175** |
| Of that, bodies for new keepers | 23 | 1 | 98 | 28 |
| The head's and the piece's differences | 23 | 29 | 27 | 41 |
| Leaps and detail | 11 | 13 | 39 | 56 |
| The median channel | 48 | 45 | 90 | 76 |
| The p99 of delay, s | 8.6 | 7.8 | 62 | 80 |

The busiest channel is not the same place in each column. Among 300 it is full, so other traffic takes up what saves free. Agreement was not measured.

That design was not built. No keeper could settle a head, or give its piece, without first gathering a log from every craft that had kept it. Those have flown on, so the log would cross the whole fleet on cards:
20 to 100 kB for each craft that stays off, where a settling has 3. Keepers would also need word of when a log may go. The next thing to try is to make these craft's bodies smaller, as [deposits by water](what-a-patrol-costs.md#not-built) would.

## What is left

- A new keeper that lacks the coarse body, as one that has just returned may, is sent the whole head after six beats: 9 kB for an old patrol, and 34 kB for a craft that roams. Preferring keepers that have caught up was not tried.
- Most repeats are now needed, so they fall only with the loss. Keepers lose 15% of saves of 200 B, and 22% of those of 500 B.
