# A discard's age leaves out the time that its holders were off

Found by an independent model that tried to break the new `retire` and `discard`. Without steered clocks, a cut-off
craft kept 100 to 300 of 3,050 good rows, and `wakemap keys` did not bring the rest back, as it had in release 0.5.0.

**Cause.** No running clock spans that time, and [wall clocks were tried](../late-discards.md#dates). The rule that stopped a
restored disk from doubling rows let a body have rows back only once.

**Fix.** Such a discard now takes `--late`. And an earlier date [brings more rows back](../late-discards.md#dates).

**Test.** `test_a_date_that_comes_after_the_discard_was_heeded_brings_the_rest_back` and the two after it, in
`tests/node/test_late_discard.py`.
