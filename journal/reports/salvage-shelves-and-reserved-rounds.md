# Salvaged journals, the shelf, reserved rounds, radios and keys (30935baa to 083c38e0)

By an independent model that tested unchanged craft, through the API and the commands. **Within two bad disks, no batch was found lost or counted twice, and no read went backwards.**
Causes were read in the code. Paths are under `src/wakemap/`. The machine's load was about three times its cores, so timings prove little.

## Finds

|#|Script|What happens|Cause|Runs; control|At fd7ce601|
|---|---|---|---|---|---|
|1|`twice.py [--radio]`|A disk is lost twice. Two craft answer the first roll call and lose power. Beside them, the second disk **saves in round 32,770**, though all before 32,773 are called finished. Totals stay exact. It was a known issue.|The argument for `Reserved` is that every craft has *seen* the card. An answer does not wait until that card is on the disk.|3 of 3; passes after SIGTERM, or a kill 8 s later|**Open**|
|2|`shelf.py`|`shelf.db` is removed while its craft runs. The new one has **3 of 24 pages**, also after a reboot. The manual says that it is fetched again.|Probably `Shelf._probed`, which remembers the last page as found, so the gap is cleared.|1 of 2; 24 of 24 if removed while off|Not run again|
|3|`old_folder_revives_early_key.py --finished`|An old copy of the fleet's folder reaches only a laid-up craft. When that rejoins, **a key that 0.2.0 had dropped works on every craft**.|The new `revoke_unnamed_keys` took any reply for having caught up.|1 of 1; passes without that command|Passes|
|4|`slow_clock_exports_stale_as_fresh.py`|A craft whose clock is ten days slow exports water from three days ago as **`fresh`** (7E9). Release 0.7.0 is right.|`export/water.py` clipped all dates to that clock.|1 of 1; passes with a right clock|Passes|
|5|`salvage.py --how empty`, or `gone`|All three `ledger.db` are empty or missing. **0 of 55** batches count, though the journals are sound. That is three bad disks.|Such a database passed for new, so nothing was salvaged.|2 of 2; 55 of 55 with a garbled header|`empty` passes|

## What held

- Four storms of six craft saved 6,919 calls, with power cuts, partitions, bad and failing disks, and retirements. Two were on colliding radios, one of those under a duty.
- Salvage kept every batch through four rounds of three garbled databases, on disks of 0.7.0, and through six rounds with two disks' journals damaged too.
- Among 60 craft with 33,000 batches, newcomers filled their shelves, and each agreed alone with a laid-up craft. A garbled shelf was fetched again. A craft on a disk of 100 MiB stayed quiet.
- A merge of 1,200 calls, a third of them made on both sides, was exact after 7 s. One status took 3.8 s meanwhile.
- Radios were upgraded from 0.7.0 in two halves, between two retirements. All 102 batches counted, also under `--duty 1`.
- The earlier scripts for full menders and for revocations on a failing disk pass. So do moves off `noatime` and `relatime` disks.

## Other complaints of the storms' checker

- One storm counted 1,117 batches for 1,116 saved calls. **The load script was at fault.** Its HTTP library silently repeats a PUT whose connection breaks, so a call that was under way at a kill was recorded as never sent. With that call marked as in doubt, the counts pass.
- In that storm, two lanes of retired craft lacked 60 and 40 rows in their patterns, and one read 15 of 20 vessels. It resembles [the known cost of a merge](the-core-with-failing-disks.md), but was not traced.
- Saves and reads waited under the duty. Answers on direct links took up to about 4 s. Some lanes were 12 to 33% off. None of these was traced.

## Changed tests and proofs

These verdicts come from reading.

| Change | Verdict |
|---|---|
| `chaos`: an image's excuse ends with its first whole answer. `dst`: only a stall is relabelled, old feeds must save again, and discards meet a second bad disk | Stricter |
| `chaos`: an earlier answer may lack a stream first named after an image | Weaker, but within the documented exception. Three doctored records guard it |
| `chaos`: `pause_inputs`, later sums, timing by the next batch, and the wait for slow boots | As strict. A pause that never settles fails the run |
| `dst`: shelves count as holding a page | Stricter. But the simulated shelf never fails alone, so it cannot show find 2 |
| `tests/independent` ignores `on_air` | Sound: it describes the craft that answers |
| `test_asides_under_duty.py` | Weaker. The case of late receipts went by design, but that of no receipt at all went too |
| The new tests of revocations, costly reads and a tight duty | No chance failure seen: they are seeded, or wait 30 s or more |
| A reserved round is known to every craft | False after a power cut: find 1 |
| Of two eras, at most one takes the other for behind | Holds: the two differences sum to 256, and each would have to be under 128 |
| The mask is a permutation for all ids | Holds: both steps keep the first two bits |

## Leads left

- The changes to spreading after 083c38e0 were not read. Neither the page nor a crowd of costly reads was run, and no run lasted an hour of duty.
- A shelf that fails to read answers "none", so its craft may say that it lacks a page which it has.
- A second doubt in one boot no longer skips rounds anew.
- `salvaged` joins pieces in the order of the files, and not of time. It might bring back one that a discard had rewritten.
