# An upgrade lost the open day

**Found by** an independent model that read what 0.9.0 had added.

**Symptom.** A craft was stopped cleanly, and started as a release whose learner has another state. A day of 144 passages then had one, and was listed as missing for good.

**Cause.** 0.9.0 stored its open tally only at the learner's checkpoints, and made the rest by folding the log of batches again. That replay ended in silence at a state of another format, or at the first fold whose body differed. Up to 448 batches were in no tally after that.

**Fix.** The log is folded to its end in either case: by the restored learner if today's release reads its state, and by a new learner if not. Rising positions tell which entries belong to the log, where the bodies' marks no longer can. The craft still goes on from its summary, and not from that learner.
A new learner knows no track and no clock yet, so it loses what any first scans lose. That was under 3% of a day in the trial, within the rounding of a sound day.

**Test.** `history/test_other_learners.py` changes the state's format, and then only the results. `released/test_the_past.py` opens a real fleet of 0.9.0 with open days.
