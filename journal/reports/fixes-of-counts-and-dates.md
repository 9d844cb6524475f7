# Fixes of counts and dates, up to 2f192def

An independent model tested the changes since 30935baa in the model and the questions. It sent known traffic to three unchanged craft, and to 0.7.0. Causes were read, and not proved by a patch.
**Finds 1 to 7 were regressions, and 7 is open.** After e9d932e6, which took back twin tracks and narrowed the weighing, 1 to 6 were run again.

## Finds

|#|Case|What happened|Promise|Cause|Runs; control|After e9d932e6|
|---|---|---|---|---|---|---|
|1|`visitor`|A radar states its watch for eight hours, and another states none for five minutes. A gate of 3.2 read 35.5 (0.7.0: 3.3).|7E3|A glimpse's chance density passed for a better sensor.|4; right if both state one|3.3|
|2|`recycled`|Two radars of one craft state no watch, and reuse their numbers. A gate of 60 read 10.8 (61.9).|7Q8|A twin kept an id that went to another vessel.|1; right without reuse|61.9|
|3|`tows`|One sensor reports pairs, 60 m apart, in turn. 12 vessels read 6.8 to 8 (12).|7E3|Each phase passed for a caller.|2; right with a watch|12|
|4|`lent`|A moving AIS receiver sends its watch apart from its rows. 20 vessels read 4 (20).|7E3|AIS lent no watch.|1; right as radar|20|
|5|`relief`|A stated radar relieves a sensor without a watch. 8.9 vessels read 26.8 (6.7).|7E3|Its silence passed for a common watch.|2; right if both state one|5.4, still below 0.7.0|
|6|`parted`|Two sensors' different vessels sail together, and part. One route read 0 for 5.6 (5.8).|7Q8|Twins never parted.|2; right if they never meet|5.8|
|7|`step`|A live radar's clock steps 300 s. Its vessels make 2.5 knots, with 0.35 m/s of noise. `first_seen` or `last_seen` is 285 to 300 s off, the former still 95 s later. Vessels are right, and so is 0.7.0.|7E11|`Lags._sailed` takes slow vessels for moored.|4; right at 10 knots|That code is unchanged|
|8|`kinds`|A stated radar looks for five minutes beside eight hours of AIS. A gate of 3.2 reads 10.9 (10.8).|7E3|As 1, in `kinds.ratios`.|1 of each release|Open, and not run again|

Two sensors of one craft without a watch again add up, as in 0.7.0.

## What held

Gates and zones on seven shapes of bend were within 0.5 of 30, and 0.04 of 1, of 0.7.0's. A dense lane, and AIS that relieves a sensor without a watch, were right. Odd batches crashed nothing, and every total of rows was exact.

## The fixes of the feeder

The scripts of all six finds of [the earlier report](fixes-of-seals-claims-and-gaps.md) pass at a1d208a8. Its other scripts were not run again.

- Rows that a pipe sets aside can be fed with `--as-new`, exactly. Feeding the original too, with that ledger and `--as-new`, saves 3,581 of them again, in two runs of two.
- A file that follows a pipe of the same hours goes wholly to the pipe's craft, so one discard takes both.

## Tests

The changed tests of the model and of `test_uneven_water.py` were read. They are seeded and use no clock. The river's floor and the gossip's check are stricter, and none is weaker.
The tests of weighing use regular departures, which hid 1 and 8. No proof was checked.

## Leads

- A new lane reads 58 for 30 at the rim of an older watch (`grown`). 0.7.0 has 55, 500 m away.
- The narrow radio's slack, the first step after an upgrade, resumed learners, glimpsed hours and scattered watches were only read.
- Changes of dating after 2f192def were not tested.
