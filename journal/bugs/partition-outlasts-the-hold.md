# Shared AIS doubled in partitions, in five ways

Independent models that tested the first hold found the first three. The others were found by reading.

| How it showed | Cause | Fix | Test in `node/test_sharing.py` |
|---|---|---|---|
| All of a partition of over 20 minutes | The hold lapsed | [A side that was cut off waits](../shared-ais.md#partitions-and-old-backlogs) | `test_a_partition_of_any_length_doubles_no_report` |
| 46 s, after a boat crossed and the holder restarted | The hold was in memory | It is in the ledger | `test_a_boat_that_crosses_to_the_smaller_side_does_not_release_what_that_holds` |
| The first 4 to 5 s | A craft counted until it had missed a heartbeat | A report needs news from a leading side | `test_a_partition_doubles_at_most_3_s_whenever_it_begins` |
| All that a new feed on the smaller side heard | It read only living craft's cards, and took itself for the only feed | A first feed reads the last cards of all | `test_a_craft_that_gets_its_first_feed_in_a_partition` |
| All that a feed of 0.5.0 heard, at an upgraded craft | Long marks found short ones, but not the reverse | Reports are filed under the short one | `test_a_feed_of_0_5_0_beside_an_upgraded_one_doubles_nothing_at_upgraded_craft` |

The new hold at first waited only for the craft that were silent when it began. The rest of the cut fall silent seconds later, so it could await none but craft that were off
(`test_a_heal_ends_a_hold_though_a_feed_and_the_lowest_craft_are_off`). Once most are back, it now lasts 20 minutes at most.

**Cost.** Where most craft go off within 30 s, a feed among them, the rest count no AIS until they are back or retired. A craft that shares AIS and saves nothing beats each second, not every third.
While a feed's craft is off and the fleet is idle, a report can wait 2 s longer. On 300 modelled radios with ten feeds, waits and airtime are as before: 0.5 s and 1 s, and 92 kbit/s (one run).
