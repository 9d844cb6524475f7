# A backlog never went out with another `--api`

An independent model that tested the clients found it. The summary had promised that it would at the next start.

**Cause.** It was keyed by the source and the list of craft.

**Fix.** Any live feed drains its fleet's dead backlogs; before a fleet is known, the source or one craft suffices. See [A row's fate](../a-rows-fate.md).

**Test.** `test_a_backlog_goes_out_whatever_source_and_craft_the_next_run_names` in `tests/sensors/test_no_row_lost.py`.
