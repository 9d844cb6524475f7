# A trial of the changes to radios and saving, and a reading of the changed tests

The reader wrote none of this code. It held the changes since c1838d8c to their promises, and made no open search.
All craft were real processes with the real model, on emulated radios. All traffic was made up. The machine was overloaded throughout, so no time here is a measurement.

**One design gave wrong answers, and was taken out.** No run lost or doubled a row.

## Keepers without pieces (ce4f7f5a, taken out in 80d6ab9e)

A keeper got only the watch of a boot's piece, and a mend derived the traffic by subtracting two fine bodies. The design is [a patch](../patches/bare-pieces.patch) now, and [the bytes of a save](../the-bytes-of-a-save.md) tells of it.

Seven or eight craft ran on radios that lost 5% of all frames. One saved a lane while cut off with two keepers, went back to a copy of its disk, saved a second lane with other keepers, and lost that disk.
Then the fleet was joined. Every call and reply was recorded. The controls were the same calls on direct links, and with no fault. A log line showed that each mend on radios had used the subtraction.

| Variant | Counts | The map |
|---|---|---|
| As above | Exact | The same lanes and rows. The new lane has 3.3 vessels now, for 4.6 with no fault. |
| The copy is from between two boots, and the craft never returns | Exact | The same, but 3.2 vessels for 4.4. |
| A call of the undone boot is repeated | Exact, with one repeat | The same. |
| A discard in the last boot | Exact | The same as on direct links, to the last digit. |
| Three minutes on a body of a day | Exact | Rounding swallowed no row, and velocities are within 0.04 m/s. The new lane has 0.96 vessels now, for 1.87 on direct links. |
| **The keepers change late in the boot** | Exact | **The new lane is not listed. All its 400 rows are in `other`,** and `off_map` is empty. |
| **The boot lasts ten hours, and one lane has a rush hour** | Exact | **At that hour the lane reads 5.1 [2.4, 10.8] for 25,** and a steady lane 31 for 15. Direct links give 21 and 15. |

Real craft gave the same figures as a mend of the same bodies without a network. That showed a fourth fault: 18 of the 360 rows of a young lane against an old one went to `other`.

A body is more than sums, and only the sums were subtracted.

- The bare body dropped the lanes' timetables, and nothing brought them back.
- The vessels in sight were taken off the earlier piece, and the rest got only its share by rows. So a lane had too few vessels to be listed.
- A pulse is a mean over the head's watch, but the mend weighed it by the piece's.

**Why its own tests passed.** They held rows, vessel time, and the rows of each pattern. None asked for `vessels`, for `at`, or for a change of keepers late in a boot.
The simulation could not have shown it. Its usual codec lists batches, so its subtraction is exact. The codecs of `discards` and `years` had `bare=bytes`, which sends the whole piece.
So those two never derived anything, and no simulated discard or long life met the subtraction. The checker of `wakemap chaos` holds counts and sums, and passed seven scenarios with this design in.

`tests/chaos/test_map_after_a_mend.py` now holds the lanes and vessels of real craft after those two bad disks to a map without faults. It fails on the design, and passes without it.
It has no rush hour: a shorter one did not fail on the design, for a reason that was not traced.

## The other changes

`wakemap chaos` ran on a shared channel of 300 kbit/s. "Mixed" means that three craft in four had `--raw-frames`.

| Commit | Craft | Loss | Raw frames | Scenarios | Verdict |
|---|---|---|---|---|---|
| 23dad7c0 | 12 | 10% | No | `image`, `hidden-old-disk`, `bad-disks-in-partition`, `disks-in-turn`, `twins-on-one-feed`, `sunk-origin`, `mix` | Kept |
| a7282e1f | 16 | 10% | Mixed | `retire`, `one-way`, `old-disk` | Kept |
| a7282e1f | 16 | 10% | All | `power-cut`, `add`, `corrupt-store` | Kept |
| d4d35203, with short frames and leaps that are passed on | 24 | 10% | No | `geographic`, `long-partition`, `restarts-in-partition`, `flapping` | Kept |
| d4d35203 | 16 | 10% | All | `long-partition` of 120 s | Kept |
| d4d35203 | 12 | 15% | Mixed | `parted-twins`, `twins`, `retire`, `crash-loop`, `new-address` | Kept |
| d4d35203 | 12 | 15% | Mixed | `restore` | **Progress broken** |
| 92bdfd1f, with packed saves | 12 | 10% | No | `image`, `lost-origin`, `resend`, `bad-disks-in-power-cut` | Kept |
| 92bdfd1f, on patrols | 12 | 10% | All | `sorties`, `twins-on-one-feed` | Kept |
| 6897cc1a | 12 | 10% | Mixed | `geographic`, `hidden-old-disk` | Kept |

In that `restore`, two craft took 62 s to save or answer, for a limit of 60 s. Every rule of safety held. Fifty-two craft shared four cores, and the four that restarted took 17 to 31 s just to open their port.
With 24 craft on those cores, the same seed took 8 to 10 s, both at 92bdfd1f and in release 0.8.0. So it is put down to starvation.

- **Old data.** The recorded fleet of 0.8.0 opened on radios with 10% loss: whole, from its ledgers alone with raw frames, and as a restore. So did that of 0.7.0.
  Versions, counts, pattern ids and velocities were as recorded. Each fleet went on saving, lost a disk, and still counted exactly.
- **Fewer settlings.** Of 24 craft, 17 were off for 150 s while three saved. Their streams did not settle, and counts stayed exact. An order settled three of them, and the others' keepers were presumably off too.
  After they returned, one with an empty disk, all had one digest and no row was in `other`.
- **Rarer pulses,** without a network, at the budget of one craft in 300. A lane was steady, tripled, stopped or began. A review was up to 124 s old, for 28 s before.
  The margin held the fine body's vessels in 167 of 168 readings, and in all 168 before. Around a lane's birth, a tenth of the patterns' row counts were off by over 17%, for 12% before.
- **An older limit.** At that budget, a feeder that owns AIS water gets a review only about every 400 s, with or without the rarer pulses. Its neighbours take it for silent after 60 s.
  In a model of six receivers, each report was then sent about three times. This was not tried on real craft. The manual says only that some rows count twice when a square changes hands.

Not tried: over 24 real craft, a duty cycle, and the rules that begin at 32 or 150 craft.

## The changed tests

The last commit read was 6897cc1a. No limit, seed or timing of a fault test was eased. These ask less than before, or something else.

| Test or checker | Change | Justified? |
|---|---|---|
| `feeder/test_copies.py`, the backlog whose craft is off | Its rows had to go to another craft, and now must wait. | Yes. Sending them could double them. It is a weaker promise of progress, and the manual says so. |
| `node/test_replies_under_faults.py` | Its craft now hold their reviews back, as a fleet of 32 does. | Partly. The default path of a small fleet no longer runs there. It passed once here, with the default put back. |
| `lab/dst/lost_pages.py` | The excuse comes from the simulation's own copy of a page. | Yes, and it is narrower in most ways. In one it is wider: any page of that craft that was once written and is on no disk will do, though the answer may not depend on it. The answer must still name the batch as left out. |
| `lab/dst/dating.py` | An heir's wrong verdict is excused only within 0.5 s of the discard's arrival. | Yes, it is narrower. The 0.5 s is chosen, and not proved. |
| `lab/dst/discards.py` | Half of the craft that retire are idle until they are cut off. | Yes. That adds a case, and halves the runs of the old one. |
| `replication/test_open_bugs.py` | Three storms are expected to fail, by seed. | As a record only. They are broken promises that nobody has traced, and any change of traffic can make one pass without a fix. |
| `node/read_replica.py` | Each step has its own event, unless a test gives a clock. | Yes. `test_event_periods.py` covers the gathering. |
| `feeder/test_pipes_again.py` | Rows that fill a hole need not have 10 s each. The track's total must be right within 50 s. | Yes. A doubled hole would be 400 s. |
| `model/test_gossip.py` | A wide piece had no sketch, and now must have one in each square. | Yes. The rule itself changed. |
| `lab/bench/ageing.py` | A parted fleet's keepers have settled the other side only if that is small. | Yes, it follows the new rule. But a heal's figures before and after it have different starts. |
| `node/test_cut.py`, the share of fuses | A read craft may fuse for 15% of its time, for 10%. | Yes. The default itself changed, for fresher answers. |
| The targets in `docs/benchmarks.md` | Most of those for reads are looser, such as 14 cores for 11, and 0.5 s for 0.3 s. | They are goals, and no test holds them. A figure that meets a new one may miss the old. |

Two tests of `chaos/test_limits.py` say more than is known, by their author's own runs. The heal of 50 craft on nearly full direct links passes with its seed, but three of six seeds take 34 to 37 s.
The heal of 300 patrols has lost its mark and takes 26 s with its seed, but 29 to 31 s with another, day-old fleet.

The changes in `test_group.py`, `test_meetings.py`, `test_exact_state.py`, `test_gateways.py`, `test_gaps.py`, `test_floods.py`, `test_views.py`, `test_open_radio_waits.py`, `storm.py` and the independent checker ask as much as before, or more.

## The promises that got weaker

No promise of safety in `docs/promises.md` did.

1. While over 15 craft are off, their streams settle after a day, and not in ten minutes. So their fine detail is on only three disks for that long.
2. A pattern's row count may trail by two minutes on narrow radios, for 32 s. So may `last_watched`, which the manual does not say.
3. Events are gathered for up to 0.4 s.
4. A backlog waits while its craft is off and not retired.
5. A doubted AIS report waits for up to 25 minutes, for ten.
6. A backlog on a radio that is faster than it was told goes at 900 kbit/s at most, for 1,000.
7. Past days are new, and are not on three disks.
