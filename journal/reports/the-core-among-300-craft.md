# The core among 300 craft, with damaged files and wrong clocks (3b49ca0c)

By an independent model that tested unchanged craft, through the API and the commands. **No batch was found lost or counted twice, and no read went backwards.**
There are two finds, both in numbers of vessels, and both also in 0.7.0. Causes were read in the code, and not proved by a patch. Paths are under `src/wakemap/`.
The machine's load was two to nine times its cores, so timings prove little.

## Finds

|#|Script|What happens|Promise|Cause|Repeats; control|0.7.0|
|---|---|---|---|---|---|---|
|1|`slow_clock_at_boot_overcounts.py`|One craft of five restarts with its **clock 40 s slow**. Its sensor has a right clock and true `age_s`. After 95 s, a lane of 16 without ids reads **27.7**, with or without a `watch`, and `watched_s` is 55. With ids and a `watch` it reads 18.8. An error of 20 s gives 20.2, and one of 300 s is corrected. A longer life should dilute it.|7E10, 7E3|`model/publish/fleet_time.py`, `error_s`, corrects nothing under 120 s, but `dates.py`, `_by_age`, takes any shift over 10 s. Dates step back into watched seconds, which count once, while the new rows weigh in full.|3 of 3, and a storm; 16.0|27.5|
|2|`young_shared_lane_overcounts.py`|**No fault.** Five craft scan a lane of 50 for 150 s, and it reads **56.3**. Its margin holds the truth, and after 100 scans it reads 50.0. Minor.|7E3|`model/publish/stated.py`, `_reach`, cuts four of the five discs to 1,000 m. `fuse/present/exposure.py`, `_sampled`, reads other craft at the centre of a 256 m pixel, which lies outside them though the probe is inside. One cell gets 321 s for 750.|3 of 3, and the third run below; 50.0 to 50.2 if each has its own lane|56.2|

## 300 real craft

They ran on direct links over loopback, on at most 20 cores. That bore far fewer than the brief's 300 batches a second, so **7A1's rate is not shown**. No large fleet ran on radios.

|Run|Load|Faults|Result|
|---|---|---|---|
|1|About 80 batches a second, of 30 or 200 rows; 20 readers|31 killed, 10 paused, two lost disks|All 4,826 batches and 257,490 rows counted exactly. One digest after 6 s. Saves took 0.74 s at the median.|
|2|100 a second, of 40 rows; 60 lanes of five craft each; 20 readers of the map|30 killed, 20 paused, 15 stopped, 12 power cuts, a third cut off, one-way links, failing, full and hung disks, a lost and a restored disk, a retirement|**Overloaded**, and so was the load script. 15,876 calls were saved and 40 left in doubt, so the final counts are bounds. Every check of safety held. See the first lead.|
|3|As the second, but 30 a second, of 50 rows; ten craft answer from the map|The same|All 4,572 calls saved and counted exactly; 19,854 reads; one digest within 30 s. Of 60 lanes, 58 were within 7%, and the worst is find 2.|

In the third run 16 of 9,090 answers were late, 5 of 14,598 reads were refused, and 60 of 8,060 times a craft that was off was not called unreachable. Those that I looked at came from craft that were still booting, 30 at once.
A `discard` was refused in the last two runs, since the script did not give it that craft's address.

## Smaller fleets

`load.py` and `check.py` are an earlier tester's. I added damaged, cut and removed files of stopped and running craft, rolled-back images with `restored`, folders of a whole fleet that are moved by copying,
`retire --stolen`, new keys, wrong clocks at boot, sensors that stay on old feeds, and two radio islands joined by gateways.
There were 18 storms of 6 to 11 craft: nine on direct links, eight on colliding radios of 300 kbit/s (two with gateways), and one on 64 kbit/s. They also had kills, pauses, power cuts, partitions, failing disks, second copies, discards, 17 added craft and about 30 retirements.
They had 39,295 saved calls, 148,365 puts and 63,882 reads. No call was left in doubt, so all final counts are exact.

`check.py --plant` found 28 of 28 planted errors. Eight are new, among them a double at all craft alike, and a saved call that no craft counts.
The checker passed 7D1 if no read fell late enough, and now fails then; the later storms ran with that. It sees 7B3 only in the totals, and 7B1 only as "two others were in reach".

|Promise|Result|
|---|---|
|7A7, 7A10, 7B1 to 7B4, 7B6 to 7B8, 7B10, 7B11, 7B14|Held.|
|7A9, 7C1 to 7C13|Held. `forms.py` asked once, on six craft, for 7C12, 7C13, `?stream=` and the expiry of a hold.|
|7A6, 7A8, 7D1, 7D5 to 7D9|Held. 7D6 is only the size of `version`. 7A6, 7D5 and 7D7 are from `forms.py`.|
|7B5, 7B13, 7D3, 7H7|No lane had too many rows. 15 lacked 1 to 10%. The worst is the known bug of a retired craft's parts of scans. Most others fit it too, but were not traced.|
|7B9, 7D2, 7D4, 7D10|Not settled. 1,901 answers were late, 2,325 calls at a joined craft were not saved at once, 92 reads were refused, and two omitted a craft that was off. Those that I looked at were backlogs, boots or roll calls. One sensor's backlog still drained after 90 s.|
|7E3, 7E6, 7E10, 7Q10|**Broken** by the finds, and see the leads.|
|7E1, 7E2, 7E4, 7E5, 7E7, 7E13, 7Q3, 7Q8, 7Q9|Held, as far as straight lanes show them.|
|7L1, 7L3 to 7L8, 7S1|Held on a few requests each. Only one of the limits of 7L5 and of 7L8 was tried.|
|7H4, 7H5, 7H12, 7H13|Only through the final counts.|

**A record of clients cannot show** what is on three disks or machines (7B1, 7B12), the design (7A3's "without reprocessing", 7A4, 7A11), bounds on memory and disks (7D6, 7L9, 7L11), airtime (7D12 to 7D16), what is on the wire or in bundles (7S3, 7S4, 7S7), the units (7H16), or that every open bug is listed (7L13).
**It could, but this one does not:** the rate of 7A1, the ten minutes of 7A5, 7A2's new patterns, 7D11, 7E8, 7E9, 7E11, 7E12, 7E14, 7E15, and the other 7Q, 7F, 7G, 7H, 7L and 7S.

## What else held

- `odd_numbers.py`: batches numbered by milliseconds, downwards, across 2^32 and just under 10^14, through a partition, a restore, a lost disk and repeats. Counts and lanes were exact.
- `all_restored.py`: 20 craft on colliding radios, all put back from copies at once, read within 8 s of the last one's start.
- `paused_craft_overcounts.py`: a pause of 25 s left lanes within 5%. A sensor with ages that scans every 10 s lost 20 s of its watch.
- `thin_link_never_catches_up.py`: a craft that restarts behind 9.6 kbit/s, while ten sensors save, read after 10 s.

## Leads

- In the overloaded run, restarted craft awaited "a full exchange" for **four to six minutes**, and were called unreachable. Two craft still refused reads 50 s after the last batch. Each craft had its own `--machine`, which turns off the giving way on a crowded processor.
  In that run nine lanes' `watched_s` was up to 11% low, perhaps since the stalled script's ages were wrong.
- One craft with eight sensors that scan every 30 s: five lanes of 50 read 44 or 45 after eight scans, and 47 or 48 after 15. That is one scan's vessel time. Not traced.
- Two short lanes of retired craft that sent scans in parts read 7 for 10, though nine tenths of their rows were mapped. A lane without ids or a `watch` read 11% high on 64 kbit/s.
- A boot does not flush a `checkpoint` that was copied in. A power cut within half a minute then spoils it, which costs another roll call. The earlier storms met this, and lost nothing.
- Not run: fleets that are months old, the limits on connections (read, with nothing seen), `--duty`, a power cut of all 300, and many craft retired by one command.
