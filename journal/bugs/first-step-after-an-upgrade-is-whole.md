# After an upgrade, each stream's first step was its whole body

The model of 300 patrols showed it: with bodies of 0.7.0, the channel was full for over 15 s. Any difference between two formats was the new body in full, of 1 to 2 kB.

**Fix.** Formats 4 and 5 differ in one byte, so the step is a marker and the difference from the upgraded body. Format 3 still goes whole, since replicas need not agree on the bytes of its upgrade.

**Test.** `test_the_first_step_after_an_upgrade_is_short`.
