# `at` was the present's traffic times a factor

Three independent models that tested the answers, a harbour's first hour and a record of the whole fleet found it, in these forms.

| Case | Truth | 0.7.0 |
|---|---|---|
| Three sensors watch a lane | 10 | 30 |
| Six sensors watch a quiet lane, in the present | 0.22 | 0.43 |
| New York's Rockaway ferry rests on the file's last day | 2.27 | 0.06 |
| A lane opens eight hours into the watch | 20 | 60 |
| Tuesday night, after one regatta on Sunday | 0 | 26 |

**Causes.** `at` began from the traffic that runs now, which leaves out what is dormant, and scales a new route to its own life. The hour's factor is against all time, so it corrected for the same empty hours again.
And a route's share of the watch was its life, capped at the time that had passed, over the sensors' seconds added up. With k sensors that share was 1/k.

**Fix.** Both sums of that share add the sensors up. `at` begins from the long run. For it no life is shorter than a fortnight, and no shorter silence closes a route. So `at` now lists dormant patterns too.

**Test.** `tests/model/test_usual.py`.
