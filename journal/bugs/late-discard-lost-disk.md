# A late discard and a lost disk take good rows

Found by an independent model that tested a fleet under faults. 0 of 6,000 later rows stayed on the map. A reboot without NTP
had the same effect, and so did more than 240,000 rows.

**Cause.** Only their own craft has rows, and only its clock can date them.

**Fix.** `discard` is refused while its craft may be saving out of reach. [Why nothing less will do.](../late-discards.md#no-late-discard-is-always-exact)
The script now passes because its command is refused. With `--late` the rows are still taken, as the refusal says.

**Test.** `test_a_discard_is_refused_while_its_craft_may_be_saving_out_of_reach` and the two after it, in
`tests/admin/test_fleet_life.py`. `test_the_later_rows_outlast_a_lost_disk` shows `--late`, and is expected to fail.

**Cost.** A script that discards a cut-off craft must add `--late`.
