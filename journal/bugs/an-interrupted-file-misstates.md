# A file that was interrupted gives wrong vessels

An independent model that tested the operator's tools found two causes, with one Ctrl-C each.

**Slow vessels.** A resumed file weighs its own rows, by the file's usual interval. Beside ships that report every 10 s, each report of a boat that does every 125 s began a new voyage, and its lane read 2.1 for 20.
A replay did the same. A row now goes by its own vessel's interval, if that is longer and at most ten minutes.

**A small sector.** Times whose unstated water was alike within a tenth were joined, over the whole file. A small sector that lagged was within that tenth, and read 2.4 times its density.
Each sector is now worked out by itself.

**Tests.** `test_vessels_that_report_seldom_keep_their_time_in_a_resumed_file_and_a_replay` and `test_a_resumed_file_states_the_hours_that_only_a_small_sector_lacks`.
