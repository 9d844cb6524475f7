# A busy spell that was over closed a thin lane

The outside script for [a week in two files](second-file-closes-routes.md) failed again in three of nine runs. A route of New York that ran all week was dormant after 221 minutes.

**Cause.** The two files were only the occasion. Each sampled cell of a pattern votes by the longest silence of its own piece. One piece held 60% of this route's vessel time, from a spell of 34 hours that had ended four days before.
It had never paused for over 1.8 hours, and outvoted the piece that ran all week with pauses of 21 hours, by seven to five.

**Fix.** A piece does not vote if it was already overdue at the pattern's last vessel, by its own stream's watch, and a large piece that was not overdue votes.

**Not taken.**

- Leaving out only the pieces that count as dormant by themselves did not mend the case. With twelve passes, this piece may pause for 32 lives.
- Counting the time since a piece's end as one of its silences would let one odd vessel keep a closed lane active for three days.

**Left.** A flow with under a twelfth of its pattern's traffic may not be in the sample. The pattern is then dormant between that flow's vessels.

**Test.** `tests/model/test_busy_spells.py`.
