# The core, with clients cut off and every pair of disks lost (df8bb7a7)

By an independent model that tested unchanged craft, through the API, the commands and the Python clients. **No batch was found lost or counted twice, and no read went backwards.**
There are two finds. Both are in numbers of vessels, need no fault, and are also in 0.7.0. Causes were read in the code, and not proved by a patch. Paths are under `src/wakemap/model/`.
Fleets had three to eight craft on three cores of a busy machine, so timings prove little.

## Finds

|#|Script|What happens|Promise|Cause|Repeats; control|0.7.0|
|---|---|---|---|---|---|---|
|1|`glimpse_overcounts_a_lane.py`|One craft watches twelve lanes of 12 vessels for an hour, with ids and a `watch`. A second then sends **three scans** of the same vessels and water. Four lanes then read 12.7 to **17.0** for all time. Of lanes that cross the whole disc, one went from 11.0 to 12.0 (one run). In the model alone, 30 scans end it.|7E3, 7E7|`fuse/present/exposure.py`, `_sampled`, reads other craft's watches at the centre of a pixel. In the model alone, a cell of the glimpse got 4.5 s for 203, so its vessels count again, nearly in full. The known issues have this cause, but only for a young lane, and as an eighth.|2 of 2, the second up to 13.0; all 12.0 if the first craft sends those scans|Up to 14.0|
|2|`far_rush_hour_moves_a_young_lane.py [--lull]`|A steady lane of 6 has been watched for 150 s. It reads **7.8** for the present if the traffic of a lane 25 km away has tripled, and **4.4** if that has fallen to a third. A lane of 16 reads 18.3 and 13.2. `period=all` is right, and zones' margins hold the truth. After 15 minutes it reads 6.4. Minor.|7E3|The harbour's levels of `CREDIBILITY`, in `settings/present.py`, correct a long run that is itself only the present.|2 of 2, and the lull once; 5.9 beside a steady lane|7.8|

The first also seems to follow a lost disk, whose first scans are a second summary until they are merged. Lanes of 12 read up to 14.8 just afterwards. They were not read again after the merge.

## The record

`load.py` is an earlier tester's. I added cuts of the link between client and craft, lost replies, the product's `AsyncSensor` and `AsyncOperator`, and large questions that are asked twice of one held map.
Its HTTP library no longer repeats a PUT silently. `judge.py` is a new checker, which shares no code with the earlier `check.py`. It found 17 of 17 planted errors, and both checked every storm.

Five storms ran: three on direct links, and two on colliding radios of 300 kbit/s, one of those with gateways and `--duty 2.8`.
They had kills, pauses, power cuts, partitions, one-way and lossy links, and failing, full and hung disks. Disks were also lost, restored, rolled back and damaged.
A second copy, a wrong clock, added, retired and stolen craft, new keys and a discard each came at least once.
They had 12,843 saved calls, 27,366 puts and 15,460 reads. No call was left in doubt, so all final counts are exact.

|Promise|Result|
|---|---|
|7A3, 7A7, 7A10, 7B1 to 7B4, 7B6 to 7B8, 7B11, 7B14|Held: 27 final counts, 13,212 places, and 1,406 calls in doubt that all ended saved.|
|7A9, 7C1 to 7C11|Held: 4,626 exact counts, 2,040 tokens, 9,468 reads for order and own batches, and 5,873 pairs with one digest.|
|7A8, 7D1, 7D6, 7D8 to 7D10, 7B13|Held. 7D6 is only the size of `version`, and 7B13 only the end state.|
|7B5, 7D3, 7H7|Held on 47 lanes. The lane of a discarded sensor without ids had 653 of 660 rows, which was not traced.|
|7F2 to 7F4|Held for the asynchronous clients: 5,806 receipts were true, and 2,265 reads never went back.|
|7B9, 7D2, 7D4|Held wherever no fault lay within 20 s, but that is only 137 answers, 15 saves and 1,329 reads. **Not settled** otherwise: 338 answers were late, 39 calls were not saved at once, and 179 reads failed. Those that I looked at were at cut clients, in backlogs, under the duty, or the known wait for added keepers. See the first lead.|
|7E3, 7E7|**Broken** by the finds. In the storms, one shared lane of 47 read 13.7 for 12, after one of its two craft had seen it for 13 s. That fits the first find.|
|7E1, 7E2, 7E4 to 7E6, 7Q3, 7Q8 to 7Q10|Held, as far as straight lanes show them.|
|7A6, 7C12, 7C13, 7D5, 7D7, 7E13, 7L1, 7L3 to 7L8, 7S1|Held on a few requests each, by the earlier `forms.py`.|
|7B10, 7H4, 7H5, 7H9, 7H12, 7H13|Only through the final counts.|

The other complaints were the harness's: two lists of points had grown with an added craft, and an event stream was silent while its client was cut off.

**A record of clients cannot show** the design (7A3's "without reprocessing", 7A4, 7A11), bounds on memory and disks (7D6, 7L9, 7L11), airtime (7D12 to 7D16), what is on the wire or in bundles (7S3, 7S4, 7S7), the units (7H16), or that every open bug is listed (7L13).
It shows what is on three disks or two machines (7B1, 7B12) only if disks are taken away, as below.
**It could, but this one does not:** scale (7A1, 7A5, 7L12), 7A2's new patterns, 7D11, 7E8 to 7E12, 7E14, 7E15, and the other 7Q, 7F, 7G, 7H, 7L and 7S.

## What else held

- `three_disks.py`: all power fails amid saves. From that moment's disks, four craft were started once for each of the six pairs that can be lost, on direct links and on radios.
  Fleets of six or eight on two machines lost each machine in turn. In all 22 starts, counts were exact once the last calls had been repeated.
- `outage.py`: 24 sensors with true ages, of which 21 were cut off, lost replies, or had their craft paused or killed, for 13 to 130 s. Every lane was within 2%, and every watch within a second.
- `odd.py`: 3,685 valid but odd batches, with leaps of time and the ends of each range, through restarts and a restore. All counted, no read failed, and two craft answered alike.

## Leads

- Under the duty with gateways, an added craft awaited "a full exchange" for **77 s**, amid power cuts and a full disk. Two craft with bad disks refused reads until it had one. With no other fault, two added craft each read within about 3 s.
- With `odd.py --wild --seed 2`, a plain lane of 16 at another craft read **24.7** for the present, once. In the model alone, three batches with a far date and absurd ages or `seconds` give 19. That looks like the second find, and would break 7L2.
- No storm drew the new fault of two disks lost in one power cut. Not run: upgrades, `feed`, 64 kbit/s, and fleets that are months old.
