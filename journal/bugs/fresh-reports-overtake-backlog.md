# After its craft restarted, the only feed showed twice the vessels

An independent model that tested the feed found it: 79 to 130 vessels for 45, for half a minute.

**Cause.** A backlog waits 10 s for other craft to boot. The only feed sent its fresh reports meanwhile, so each vessel's first row was weighed by the whole outage, and the backlog again.

**Fix.** Its reports keep their order too.

**Test.** `test_the_only_feeds_fresh_reports_do_not_overtake_its_backlog`.
