# Under a duty, a retirement stopped saves for up to two minutes, and a hand-over took one

An independent model that tested the fixes for duties found these three regressions. Craft that overheard a roster awaited a key for 8 s times their radio's slowness, though its holder had left.
Rosters, keys and hand-overs were held to the duty's even pace, since only frames could prove that the radio allows more.
A test of the fix found a fourth fault: a holder that was heard, but deaf, drew every question. A craft now asks the neighbour that it has asked least.

[Meeting on a radio](../meeting-on-a-radio.md#changing-the-key) has the rules and the figures.

**Tests.** `test_craft_that_only_overhear_a_retirement_are_not_silent_for_long`, `tests/replication/test_asides_under_duty.py` and `tests/independent/test_slow_key_change.py`.
