# Going on from the body alone

This was 0.2.0's design. A restart now restores the exact state, and nothing is guessed:
see [learning.md](learning.md).

**Problem.** What the keepers hold should let a stream go on at full accuracy after its origin's disk
is lost. They hold only the published body. At 411d302, restarting every learner each 90 s raised the
RMSE by 10 to 35% and could leave a spurious pattern. The aim was 3%, and the same pattern set.
**It is about met for one restart, and missed for repeated ones.**

**Method.** Learners without a network, 48 craft and 300 s unless said, one run a world. Figures are
geometric means over worlds. One wrong join can double an RMSE, so most decisions used the *capped
error*: the mean length of the error, each row capped at 1 m/s. Even that moves by 2% between
variants that should be equal.

## What is lost

Each resumed learner was handed part of the lost one's state (411d302; `fields12` twice, `fields4`,
`lanes`; restarts each 90 s).

| Handed over | RMSE, m/s | Over no restart |
|---|---|---|
| No restart | 0.131 | |
| Nothing | 0.169 | 29% |
| The learned scales | 0.162 | 24% |
| The exact sums | 0.166 | 27% |
| Each vessel's unfinished run | 0.170 | 30% |
| Sums and runs | 0.155 | 19% |
| Sums, atoms and mixture | 0.135 | 3% |

So the atoms matter most where patterns overlap. Without them, a young piece's wrong members were
settled for good. Even one restart at 15 s, with almost no data to lose, cost 13%. Atoms without the
sums cannot be tried: moving one subtracts what the cells never held.

In `fields4` no vessel is seated wrongly, and the loss is plain data. Over four seeds it was 22%. The
cells' true weights alone made that 13%, their true moments 8%, and moments with slopes 3%.

## What was tried

Capped error on eight worlds (`fields12` four times, `fields4`, `lanes`, `mixed`, `hub`). Without
restarts it is 0.090 to 0.092.

| Resume | Each 90 s | Once, at 270 s |
|---|---|---|
| 411d302 | 0.119 | 0.101 |
| Vessels in sight not counted twice | 0.122 | |
| Pieces shaped with more even weights on their cells | 0.118 | |
| Cells become atoms | 0.111 | |
| And credited with unsent time, joined to the vessels in sight, which count once | 0.119 | 0.100 |
| And the old seats are trusted | 0.109 | 0.094 |
| And the scales are relearned first | 0.107 | |
| The lost learner's own scales in place of those | 0.108 | |
| And a narrow dead-band for 120 batches (ac954a3) | 0.098 | |

- **The damage was done in the first batch.** Rounded cells show less than the tracks did, so the
  mixture undid choices that had rested on minutes of evidence. Hence the trust.
- **Crediting unsent time** gained 7% on `fields4`, nearly all that the true weights gave, and nothing
  on lanes. It also ends a worse fault: restarted every 10 s, a lane's cells had held 67 s of 9,140.
- **Joining cells to vessels** gains little accuracy by itself. But as separate atoms, one vessel's
  cells pass for a flow: there were 9.0 pieces a craft for 8.0, and 20% more bytes.
- **The narrow dead-band makes up for the loss, and does not undo it.** A stream that is restarted
  each 90 s sends 12% more than one that is not, and 20% more on `fields12`.

**Wrong guess: that counting vessels twice was the cause.** Ending it gained nothing, and on young
lanes it lost 5%. It stays, because a few vessels could otherwise become a pattern by restarts alone,
and without it half an hour of restarts broke a lane. Resuming a count from the middle of its step
changed nothing, nor did letting recalled atoms carry vessels with them.

**Not built.** Scales in a tag: the true ones did no better than relearned ones. A finer private body
for the keepers: with no dead-band at all and the finest steps, restarts each 90 s still cost 12%
against the same without restarts. It would also double the reviews.

## Result

RMSE over that of the same code without restarts, at 2fb18c4's learner with 411d302's reader. The
first three rows are seeds 5 and 6 of `fields12`, `fields4`, `lanes`, `mixed`, `narrow` and `clutter`.
The last two are seed 5 of the first four, with 20 craft for 1,800 s. Some of these took part in tuning.

| Every craft restarts | Before | Wrong sets | Now | Wrong sets |
|---|---|---|---|---|
| At 60 s of 300 | 4% | 1 of 12 | 0% | 0 |
| At 150 s of 300 | 7% | 1 of 12 | 3% | 0 |
| Each 90 s, for 300 s | 20% | 1 of 12 | 10% | 0 |
| At 1,500 s of 1,800 | 65%; 3% without the broken lane | 1 of 4 | 0% | 0 |
| Each 90 s, for 1,800 s | 48% | 1 of 4 | 17% | 0 |

At 300 craft and on fresh seeds it is less good: the table in 0.2.0's `docs/accuracy.md` (`289ebe3`)
has three runs in twenty in which a lane came out in two parts. In the two that were looked into,
putting back a single craft's unrestarted body mended the lane. Those bodies differed by one vessel's
seat, by a step of `vessels`, by one merge, or only in the cells' weights. So the join of those lanes
is close to a tie. Sparse lanes also lose more than fields: one restart at 150 s cost 10% of capped
error on `narrow`, `overtaking`, `uneven` and `spread`, before small streams got a narrower dead-band.

`vessels` is published in steps, and a resume takes the step's foot. So a piece of 32 or more that is
restarted every minute or two stops growing in vessels.
