# Moored vessels gave a late batch a false date

**Found by** CI, in one run of `chaos starved`. Counts were exact, but every craft held 188,872 vessel seconds, where the rows had 186,122 ± 1,012.

**The search.** Three guesses were wrong: that `lab/sums.py` had drifted from the model, that a restarted learner weighed rows twice, and that floats broke a tie differently at the two clocks.
Fifty replays of a full queue, served nearly in order, showed no difference at all. Then a build that logged every fold ran the real scenario. No run failed, but one used 77% of the tolerance, and single batches weighed 4 s or 236 s in place of 40.
Each craft that was replayed from its log had taken its sensor's clock to be 60 to 160 s off. A batch in doubt is settled beside fresh ones, so it can be minutes behind them. The first replays lacked that.

**Cause.** One batch proves that a clock has stepped if most of its vessels under way are about where the last batch left them. "Under way" meant one row over a knot. Noise of 0.35 m/s lifts a third of a moored vessel's rows over that, and a moored vessel is where it was, whatever time has passed.
So in water with many moored vessels, any batch over a minute late showed a step. The false lag then moved other batches too. They landed on seconds that were paid for, and weighed nothing, or on a gap in a track, and paid for it. A backlog beside live rows is enough, if the sensor gives no ages.

**Fix.** A vessel counts as under way only if both its rows exceed a knot by twice the batch's median change of velocity. The same noise had hidden true steps, by swelling the number of which half must agree.

| Replays of one starved craft's dating, with late batches | Runs | With a batch moved |
|---|---|---|
| Before | 158 | 49 |
| After | 3,145 | 1 |

In that one, three batches of the fast sensor happened to keep step 70 s ahead of the clock, which is the rule for a wrong clock. Two batches were moved. `lab/sums.py` does not follow such a move, and a batch weighs about 50 s of a tolerance of 500 to 1,000.
The four logged craft now weigh every batch as `lab/sums.py` does. CI's own record was not kept, so that run is explained by likeness only.

**Cost.** A sensor that sees only moored vessels no longer shows a true step in one batch. Its pace must show it.

**Test.** `tests/model/test_late_batches.py`. Nine of its sixteen cases fail without the fix.
