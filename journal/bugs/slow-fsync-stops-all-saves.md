# Slow disks everywhere stopped all saves

An independent model that tested disks found it, with an fsync of 0.6 s.

**Cause.** A commit's age included its wait for the one before. So any fsync over half a second made every keeper say,
in turn, that it could not keep, and each writer kept claiming new ones.

**Fix.** A disk is stuck only when one commit takes over a second and three times its usual. A slow one says so on its
card, and comes last as a keeper. Having a slow keeper refuse while faster ones are in reach was dropped: those may all be on
the origin's machine.

**Test.** `test_a_fleet_of_slow_disks_still_saves`, up to 5 s; `test_slow_keepers_are_replaced_and_used_again_once_they_are_mended`.
