# A file never ended once a craft was retired

An independent model that tested the clients found it. Each rerun waited for one batch at the dead craft, and other accounts were refused for ever.

**Cause.** Only its own craft was asked about a call in doubt.

**Fix.** The others are asked too, and answer for a retired craft. A batch whose fate none can tell is reported as unknown, and holds up nothing. See [A row's fate](../a-rows-fate.md).

**Test.** `test_a_neighbour_takes_a_sunk_crafts_share_and_says_what_became_of_its_last_call` in `tests/sensors/test_no_row_lost.py`.
