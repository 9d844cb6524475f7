# Craft that had all moved never met

Found by an independent model that tested the operator's commands. Ten craft were renumbered. Three of them, none another's seed, then neither saved nor answered, though each bundle had every new host.

**Cause.** A craft looked up only the hosts of craft whose card it lacked. It also preferred the host at which a craft was added to the one in its own, newer bundle.

**Fix.** It also looks up silent craft. Where card and host differ, it tries each for five seconds in turn, since either may be the stale one.

**Cost.** Up to 64 look-ups every 5 s while craft are silent. A silent craft with another `--advertise` address may be found 5 s later.

**Test.** `test_craft_that_have_all_moved_meet_without_their_seeds`, in `tests/admin/test_hosts.py`.
