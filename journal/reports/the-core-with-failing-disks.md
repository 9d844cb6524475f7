# The core, with failing disks, a duty and shared lanes (30935baa)

By an independent model that tested unchanged craft, through the API and the commands. **No batch was found lost or counted twice, and no read went backwards.**
There are six finds, of which the first is a regression. Causes were read in the code, and not proved by a patch. Paths are under `src/wakemap/`.
The machine's load was two to nine times its cores, so timings prove little. **The run of 300 craft was left out for that reason.**

## Finds

Run a script as root with `./run NAME SCRIPT [--control]`.

|#|Script|What happens|Promise|Cause|Repeats; control|0.7.0|
|---|---|---|---|---|---|---|
|1|`glimpsed_hour_reads_empty.py`|**No fault.** A lane that always has 40 vessels is watched from 07:59:10, for 15 minutes. `at` 07:30 gives **1.1**, with `watched` 1, and 08:05 gives 25. A zone's wide margin holds the truth.|7Q10, 7E3|`model/publish/week.py`, `rounded`, omits an hour that was watched for under 60 s. The stays still have it, so it passes for empty.|2 of 2, and two storms; 40.5 from 07:58:50|**Right: 40**|
|2|`hung_disk_and_revocation_freeze_a_craft.py`|A craft whose disk hangs answers 503, and relays saves. Once it hears of a `retire --stolen`, it gives **no reply at all** in 30 s, and the craft behind it saves nothing.|7B9, 7D2|`node/revocations.py`, `keep`, awaits the disk on the event loop.|2 of 2; passes without `--stolen`|Relayed no save even before|
|3|`full_menders_leave_rows_off_the_map.py`|Among seven craft, a retired one has two summaries. The next three have full disks, and the others save. After 90 s, **655 of 1,680 saved rows** are still in `other`.|7B13, 7D3|`replication/saving/mending.py`, `_is_its_turn`: only the first three that are heard may merge, even if none can write.|2 of 2; merged in 30 to 60 s with two full|Yes|
|4|`mend_spoils_lanes.py --styles split,noids [--restore]`|A sensor sends each of 120 scans in three batches, with one `watch`. **One disk is restored** in a partition, or its craft is retired and the last ten scans are repeated at several. After the merge a lane of 12 reads **9.5** to 10.1, and `watched_s` 136 to 140. Of the last 120 rows, 80 to 120 are in `other`. A longer life should dilute this.|7E3, 7E6|Each piece or summary states the scan's whole watch, and a merge adds them up.|4 of 4 retired, 1 of 1 restored, and a storm; 11.6 and 12.0|Yes|
|5|The second, with `--forgets`|A disk is full for some seconds as a `retire --stolen` is heard. The craft works again, and is restored 30 s later. Its `/ca.pem` **no longer names the stolen craft**.|7S5; operations: Backups|`Revocations.keep` is tried again only at the next roster or boot.|2 of 2, and twice by its folder; passes|Not run|
|6|`reordered_scans_overcount.py`|A sensor has neither `watch` nor ids. Its 110 scans come once each, in the order that retries after three restarts gave them. A lane of 10 reads **12.7**. With ids or a watch it is within 2%.|7E3|Not traced. In the storm `watched_s` was right.|2 of 2, and a storm; 10.0 in order|Worse: 26.1|

## The record

`load.py` and `check.py` are an earlier tester's, extended by colliding radios, power cuts of ext4 images, disks that are full, failing, slow or hung, added craft with sensors, stale bundles, and lanes of two to four craft.
Five storms of 6 to 9 craft are counted: two on direct links, one on 300 kbit/s, and two more there with `--duty 2.8`. They also drew from kills, pauses, partitions, lost and restored disks, retirements and discards.
They had 13,097 saved calls, 52,878 puts and 25,499 reads. `check.py --plant` found 20 of 20 planted errors, after two that fell within its allowances were enlarged. Three earlier storms are not counted, since their load script was starved and did not record its last calls.

|Promise|Result|
|---|---|
|7A7, 7A10, 7B1 to 7B4, 7B7, 7B8, 7B11, 7B14|Held: 28 final counts, 13,893 places and 1,792 repeats. 7B1 only as "two others were in reach".|
|7B6, 7B10|2,276 of 2,338 calls in doubt ended saved. The script left the rest open, at a retired craft or on a side with two craft. Those two storms' final counts are therefore bounds.|
|7A9, 7C1 to 7C11|Held: 2,462 exact counts, 3,205 tokens, 17,063 reads for order and own batches, 11,272 pairs with one digest, and 2,064 held reads.|
|7A8, 7D1, 7D6, 7D8, 7D9|Held on 532, 28, 431 and 17 reads. 7D6 is only the size of `version`. 7D10 held only as "a joined craft is not unreachable".|
|7B5, 7D3, 7H7|No lane had too many rows. Four of 56 lacked over 1%: find 4, the first lead, and two that lacked under 2%.|
|7E3, 7E6, 7Q10|**Broken** by finds 1, 4 and 6, and see the leads.|
|7B9, 7D2, 7D4|Not settled. 486 of 29,718 answers were late, 505 of 8,111 calls at a joined craft were not saved at once, and 44 of 10,856 reads were refused. The busy machine may explain them.|
|7E1, 7E2, 7E4, 7E5, 7Q3, 7Q8, 7Q9, 7L1, 7L6|Held, as far as straight lanes show them.|
|7H4, 7H5, 7H12, 7H13|Only through the final counts.|

**A record of clients cannot show** what is on three disks or machines (7B1, 7B12), the design (7A3's "without reprocessing", 7A4, 7A11), bounds on memory and disks (7D6, 7L9, 7L11), airtime (7D12 to 7D16), or what is on the wire or in bundles (7S3, 7S4, 7S7).
**It could, but this one does not:** scale (7A1, 7A5, 7L12), 7A2, 7A6, 7C12, 7C13, 7D5 beyond backlogs, 7D7, 7D11, 7E7 to 7E15, and the other 7Q, 7F, 7G, 7H, 7L and 7S.

## What else held

- `shared.py`: 24 lanes of eight kinds, most of them shared, through a restore in a partition, a retirement and a discard. Every row that was due was mapped. Steady lanes were within 3%, but for one without ids at 10%.
- `outages.py`: 18 lanes of one to three craft, over five hours of rows with random outages. Every watched hour was within 15%, also with a disk lost each hour.
- `turnover.py`: all other founders are replaced while one is off, and it returns from a backup. Counts were exact on direct links, and on radios with a duty.
- `big.py`, written for 300 craft, passed on 20.

## Leads

- The merge of find 4 also **unlisted a lane without ids**, of 1,090 rows, in one storm. Its zone still read 9.8 of 10. Six scripted tries did not repeat that.
- A shared lane read 13.7 of 12 after one of its craft was retired and the other restored. Its rows had ages, which a stalled load script makes wrong.
- With `--duty 2.8`, two craft awaited "a full exchange" for about 15 s after a power cut. Those are the 44 reads.
- With every `fsync` at 1.5 s, a save takes 10 s, and 3 of 121 reads got a 503.
- Not run: 300 craft, a whole hour of duty, 64 kbit/s, gateways, and two running copies, which no storm drew.
