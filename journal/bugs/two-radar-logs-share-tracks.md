# Two radars' logs shared their tracks

An independent model that tested the answers found it. The second lane had 5 vessels for 20.

**Cause.** Every log's radar had the same name, so the seconds of its target 1 were already paid for.

**Fix.** A log's targets get numbers of their own, from its first lines, as they are sent. Fingerprints keep the plain numbers, since ledgers hold them.
A target is thus split where its log is rotated. A table's ids are sent as they are, since they may go on in the next file.

**Test.** `test_two_radars_logs_share_no_track_and_a_grown_one_keeps_its_own`.
