# A busy craft's glimpse took a young lane off the list

CI found it: `test_shared_ais_loses_no_row_in_a_backlog_or_a_power_cut` counted none of a lane's 160 rows. That looked like a lost backlog, and we first suspected the feeder's ownership of water, and then a stale read after `settle`.
Both guesses were wrong. One of 40 more runs failed in the same way, and its disks had every row. Its batches, folded again, showed 152 of them at one craft and 8 at another, all counted in `other`.

**Cause.** A piece of a few rows in a busy stream is a *scrap*, and its way is presumed to be old, so that it needs three passes. A group needed the mean of its pieces' passes, weighed by their vessels.
One scan of eight vessels so weighed as much as the other nineteen, and raised the need from next to nothing to 1.5. The test split the lane only when one feeder took over the other's backlog, while the lane's first scan was pending.

**Fix.** A group is listed if it passes with its scraps, or without them. So a scrap can never unlist a lane, and nothing that was listed before is lost.

**[The first fix](../patches/scraps-set-no-bar.patch) was worse than the bug.** It left scraps out of the need alone, while they still gave their evidence and length. [An independent model](../reports/the-fix-of-a-glimpsed-lane.md) showed that it listed two vessels as a pattern, and unlisted thin, ripe lanes.

| On that model's scenes | Before | First fix | Now |
|---|---|---|---|
| Splits of the young lane that leave rows out, of 70 | 10 | 0 | 0 |
| Sets of a few old glimpses that are listed, of 30 | 0 | 17 | 0 |
| Thin lanes near the bar that are not listed, of 40 | 8 | 21 | 8 |

**Cost.** The listing is worked out twice, which was [timed with another fix](a-young-lane-at-a-rim-reads-high.md). The 87 standing worlds on the seeds from 162000 score as before. Of 348 maps of New York's first two days, 21 gain a pattern or two.

**Later.** A young lane that was too short without its scraps still needed their passes. [That is mended too](../what-is-listed.md#a-young-lane-that-needs-a-glimpse).

**Tests.** The three tests of glimpses in `tests/model/test_patterns.py`. The test that failed is unchanged.
