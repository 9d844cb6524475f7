# A craft with a lost disk never joined newer craft

Found by an independent model that tested the operator's tools. With its founders retired, it never saved again, though
added craft called it.

**Cause.** It pulled only from craft on its old roster, and they took its old card to say that it knew them.

**Fix.** It pulls from any caller that has something which it lacks, a newer roster included.

**Test.** `test_a_craft_with_a_lost_disk_joins_craft_that_its_bundle_lacks` in `tests/replication/test_admission.py`.
