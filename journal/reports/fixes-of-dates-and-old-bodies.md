# Fixes of dates and old bodies, changed tests, and four proofs

By an independent model that tested 2389668f. Each script ran once, on real processes. Nothing new was repeated, so there are leads but no finds.

## The four fixes

| Script | Before, as reported | Now | Truth |
|---|---|---|---|
| A sensor's clock is 20 s off | 3.8 to 4.0 vessels | 2.16, also at 5 and 60 s | 2.17 |
| Parts of scans are repeated at several craft | 9.6 to 9.9 | 11.3, with 88 rows in `other`, which is a known issue | 12 |
| Scans without ids come out of order | 12.7 | 10.2 | 10 |
| A file and a sensor under 0.6.0 | 1.6 | 20.2 | 20 |

## Data of 0.6.0

Eight craft of 0.6.0 took 18 lanes of 10 vessels, with up to four waters and 13 breaks each. This release and 0.7.0 then opened the same disks. Both counted all 41,400 rows.
For all time, no lane is worse than in 0.7.0. Eleven now read 10.0, for 0.6 to 9.4. Six are as wrong as in 0.6.0, at 3.0 to 6.9. For the present, one lane is worse, which is the first lead.

## Leads

1. **Worse than 0.7.0, seen once.** A craft watches one water for 400 s, and then another for 200 s and twelve single minutes, about 400 s apart. The second lane's present reads 27.7 of 10. In 0.7.0 it reads 22.8, and in 0.6.0 8.2.
   The cause was not traced. A craft with one water and no break differs by the same fifth (10.2 for 8.5), so these fixes may not be the cause.
2. **From reading only.** `_Sensor.leads` takes a steady delay of calls for a slow clock. The client adds its wait to an empty batch's `age_s`, and `Clock.date` then adds `lead_s` too.
   So a right clock behind a steady backlog would have its empty batches dated early by the delay, which 0.7.0 did not do. A script was written, but not run.
3. **Also in both older releases, seen once.** A craft that changes water with a break of 120 s reads 4.5 of 10 in each, for all time, from data of 0.6.0. The known issue does not name this case.

The changes to merges and to late scans were read and rerun, but not attacked further.

## Changed tests

These verdicts are from reading.

| Change | Verdict |
|---|---|
| 966dd235: a pause counts from the last save | More lenient, and matches "30 s after the last batch". Repeats do not move the clock. Saves that stall for up to a minute no longer fail this check |
| 89242bfa, and `sim.py` | As strict: the same sums in the same order |
| `history.py` | Sound. The new excuse needs an image, and a stream first named after it |
| `timings.py` | Fair, but the next batch may come after the fault, so that craft's figure then shows nothing |
| `write_off` | More lenient only while too many are silent. No promise gives a boot 10 s |
| `pause_inputs` | Stricter: unsettled batches now fail |
| `on_air` | Matches the promise |
| `test_gossip`, `test_body`, `_heal`, `_settle`, `has_lost_a_page`, years | Stricter |
| `may_fetch`, `without_shelves`, `forget`, `dates_reads`, `Mutant.apply` | Set-up only. New tests cover fetching |
| Storms' seeds | Seed 80774 passed before and is now an expected `Stall`, with no bound. A fleet that never settled would pass for it |
| `test_limits` | Stricter, but `heal` and `back` accept 42 s for the promised 30, as a known issue |
| `test_broadcast` | Stricter, by its bound |
| The larger envelope | The crowd's budget now leaves out 9 more bytes a packet, which is the envelope's growth. The changes to `test_group` were not read |
| Hand-overs under a duty | Sound. The removed case demanded slowness. Its successor allows 70 s with late receipts |

## Proofs

| Claim | Verdict |
|---|---|
| Two founders beside added craft | Holds |
| K18 | Holds while `retire` must end the wait, as it says |
| Old feeds beside a craft that is off | Holds for sums that cannot be parted, if Z may keep only their whole. Both are choices of this design. It shows that some refusal must come, not that it must after an hour |
| K82 | Holds for the first answer to a boot that the craft has never met. It does not cover further replays, or the hellos in its last sentence. The bounded rate was not checked |
| K44 | Holds for a fault that creeps, but the 45 s come from this detector. A new wrong target is a choice, as the text admits, so the bold claim is too wide |
