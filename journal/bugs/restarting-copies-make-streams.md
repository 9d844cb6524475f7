# Two copies that kept restarting made too many streams

Storm 81 found it: 12 streams in 40 s, where the check allows 10. All were counted rightly.

**Cause.** A craft spaces its new streams, but only in memory, so each boot had a new allowance.

**Fix.** A craft that boots in doubt with six or more streams unabsorbed starts with that allowance used. This slows the rate, and is no bound.

**Cost.** If it cannot claim its last stream, it saves 8 s after that boot, not 2.

**Test.** `test_a_copy_with_many_open_streams_makes_no_other_straight_after_its_boot`.
