# A file fed in a partition doubled

An independent model that tested the feed's fixes found it. 2,000 for 1,000, after the heal; the other side could also feed it meanwhile.

**Cause.** Each side had its own three witnesses. Handing marks on mended only the first case.

**Fix.** [Every craft keeps every mark, and most must answer](../same-bytes.md#other-ledgers).

**Tests.** `test_halves_of_a_fleet_that_do_not_meet_save_a_file_once`, `test_a_file_that_was_fed_while_the_first_craft_were_off_becomes_known_to_them`, `node/test_fed_files.py`.
