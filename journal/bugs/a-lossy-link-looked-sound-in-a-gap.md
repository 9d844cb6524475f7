# A lossy link looked sound during a long gap

**Symptom.** `test_a_lossy_link_is_shown_and_given_as_the_cause` failed once on a radio, on a machine with a load of 130. A refusal did not give the loss as its cause, or spoke of overload. The test did not print which, and seven more runs passed.

**Cause.** We found one by reading, and did not prove that it was this run's. A link's loss is counted from the gaps between its datagrams, and a gap shows only when it ends. Meanwhile the counts decayed at each review, until they were too few to mean anything. So the estimate vanished just when the link was at its worst.

**Fix.** The counts do not decay during the first 30 s of a silence. The test now shows the refusal that fails it.

| Two links that lose 85%, in 100,000 simulated reviews | Reviews that showed no loss, before | After |
|---|---|---|
| 0.6 frames a second | 13.8% | 0.007% |
| One frame a second | 0.8% | None |
