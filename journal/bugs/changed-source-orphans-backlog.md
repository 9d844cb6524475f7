# A backlog never went out with the source spelled otherwise

An independent model that tested the clients found it. `udp://0.0.0.0:10110` did not find what `udp://:10110` had left.

**Cause.** As with [another `--api`](backlog-orphaned-by-other-api.md).

**Fix.** The same.

**Test.** `test_a_backlog_goes_out_whatever_source_and_craft_the_next_run_names` in `tests/sensors/test_no_row_lost.py`.
