# A discard's age leaves out the time that its holders were off (open)

Found by an independent model that tried to break the new `retire` and `discard`. Without steered clocks, a cut-off
craft kept 100 to 300 of 3,050 good rows. No running clock spans that time, and [wall clocks were
tried](late-discards.md#dates). Release 0.5.0 could be told an earlier date afterwards, by the rule that let a restored
disk double rows. `test_a_date_that_comes_after_the_discard_was_heeded_brings_the_rest_back` in
`tests/node/test_late_discard.py` is expected to fail.
