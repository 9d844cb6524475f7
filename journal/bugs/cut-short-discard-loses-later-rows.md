# A `discard` that `keys` finished took good rows

Found by an independent model that tested the operator's tools. 68 of 6,064 later rows stayed on the map.

**Cause.** Only a minute of rows was kept while no craft was silent.

**Fix.** 240,000 always are. [Late discards](../late-discards.md) has the design and its cost.

**Test.** `test_they_are_kept_however_long_the_command_takes_to_be_finished` in `tests/node/test_late_discard.py`.
