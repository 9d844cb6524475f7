# A second administrator's machine undid a discard

Found by an independent model that tried to break the new `retire` and `discard`. Any later change from another machine
put 3,000 of 3,000 discarded rows back. The fix for the unit had dated moments of other boots by any wall clock, and
clamped them to this boot. [Only steered clocks do so again.](../late-discards.md#dates)
`test_only_a_steered_clock_dates_rows_across_a_reboot` in `tests/node/test_late_discard.py` shows it.
