# A review of the model, by a reader who wrote none of it

**Problem.** The present, the posterior's noise, absorbing and the join were all rewritten for 0.4.0, each
against its own cases. `model/` was to end with fewer lines and constants than in 0.3.0, and had 317 lines more.

**Method.** All of it was read. Each suspicion became a *twin* test: two fleets get the same traffic, and
differ in one thing that should not matter. Rules were removed one at a time on stored bodies, so each
comparison is paired. Refactoring was held to the same bits, on twelve lives of `tests/learner_fuzz.py`.

## Wrong answers

Each has a test in `tests/model/` that failed before.

| Recipe | Was | Cause | Now |
|---|---|---|---|
| A map of 100 s. One of two clocks is 2 h or 3 days off | 34 points answered, for the twin's 87 | A pattern's age was the span of its timestamps, so the map passed for old, and its margin shrank | The same points and answers |
| A young map, with an outage of 63 h | 18, for 52 | The same | Within 5% |
| An old lane is dormant, and another has just opened | Answers 1.9 km from the lane | The map's age was that of the patterns shown, so it was young again | Under 1 km |
| A lane has slowed from 6 to 5.1 m/s, and its craft begin new streams, as after a partition | 5.4 to 5.7 m/s, mostly for over 20 minutes | Both pulses were restated against the map's long run by the *recent* traffic, most of it the ended stream's. The fast one, which only the new stream has, undid the change | 4.9 to 5.1, once the old stream is two of its batches behind |
| A stream that has only counted rows | A sector with its corners swapped, 4,000 km away | An empty box was read as a box | No sector |

The first three replace two ages by one, `Present.age_s`, in watched time. The fourth leaves every figure of
the New York week's score ahead unchanged. The old test of new streams had looked only two hours later.

## What held

- **Kept work.** Over some 80 replicas whose streams leap, vanish and are copied, asked in both periods and through
  older maps, a used `Fuser` gave a new one's answers to the bit. That is now a test. The sums are exact only below
  2^21, which a saturated square passes, so the manual now allows for the last digits.
- **Other points in a query** move an answer by under 1e-12.
- **No clock is read.** Python's salted `hash` only keys a cache.
- **30 fuzzed lives** gave finite, positive covariances and no speed over 100 m/s, with warnings as errors.
- **Resuming and absorbing,** either way round, across a weekend or a wrong clock, kept the ids, the dormancy, the
  speeds and, within 3%, the usual vessels.

## Rules that seemed idle

I expected to delete several. At 200 s five changed nothing on simulated worlds. Each pays somewhere else.
The worlds are 10 to 12 kinds at 200 s, 8 kinds at 10 and 30 s, and three tides; seeds 61 to 64.

| Removed | At 200 s | Where it pays |
|---|---|---|
| Coarse cells' weight, corrected by the pulses | RMSE +0.1% | +16% at 10 s, +7% at 30 s |
| A young pattern's age in the first guess at its noise | 0 | +7% at 10 s |
| Doubting slopes while speeds change | +0.5% | +30% in tides of 15 to 25 minutes |
| Taking past changes of speed out of the spread | 0, and 0 in those tides | Speeds that change every 3 h: a deviation of 1.14 m/s, for 0.95 |
| The onward blur; slopes' doubt; few vessels' spread of course | Within 0.004 nats; the week -0.03 to +0.02 | New York's thin hour: -0.05, -0.05, -0.10 nats |
| The second tail; the reverse course; odds that fall with passes | Within 0.002 nats | The week: -0.01, -0.03, -0.04 |
| The floor on a slope's error; the unresolved spread; a place's own spread | RMSE +2%; *mean* -0.03; -0.016 nats | |
| The floor on a part's width | 0 | Not measured. Kept, since it stops a covariance from being singular |

The two rules of the join that were once idle now pay: see [routes.md](routes.md). So does the origin's Wasserstein
weight, but only after days: see [learning.md](learning.md). No rule of the origin was removed or measured here: one wrong
join moves a world's error more than any of them, so it takes hundreds of folded worlds to tell.

## Words and repeats

| Word | Means only | The others are now |
|---|---|---|
| Part | One Gaussian of a candidate | `Census`, all streams' components; a download's `Portions` |
| Piece | A component that belongs to a flow | `process.Fits` |
| `publish` | To make a coarse body | `Statistics.body` |
| Claim, summary | Replication's | `Prior.tail`, an id's holder, a body's `Contents` |
| Disorder | The join's | The posterior's `misfit` |

Runs of equal keys were found in five ways, keyed sums joined in four, and the limits of a row's weight stated
twice. Each is now written once. Rows are weighed in `learn/`, where the choice between two weights already was.

## Size: missed

A *named* constant is an upper-case name that a module assigns from an expression with a number in it. An *inline*
one is a float literal other than 0, 1 or 2 outside those. Both were counted from the syntax trees.

| | Lines | Named, in `settings/` | Named, elsewhere | Inline |
|---|---|---|---|---|
| 0.3.0 | 6,589 | 159 | 218 | 133 |
| Before this review | 6,906 | 176 | 210 | 126 |
| After it, and the join's rewrite | 6,891 | 182 | 195 | 122 |

So it is 302 lines over, with as many named constants as 0.3.0 and 11 fewer inline. The growth is what 0.4.0 does and
0.3.0 did not: watched time, absorbing, recovering after a discard, and remainders. Moving `flowlines.py` out
would have won 249 lines and removed nothing, so it stayed.

## Not acted on

- **Tuned numbers are still inline** in `tracks.py` (when a sensor is taken to track), `seating.py` (which splits are
  hopeful), `significance.py` and `present/`. Naming them adds lines and constants, and no score chose them.
- **A new stream whose clock is days behind its craft's old one** has its vessels counted twice (49 for 31) until it
  absorbs the old one, which seems current. Bodies alone cannot tell which of the two has ended.
- **For two batches after a stream ends,** up to five minutes for a file's, a changed speed is half undone.
- **After slow changes of speed, `cov` is too wide:** a deviation of 0.95 m/s for a true 0.41. The pulse's `drift`
  understates them. That errs on the safe side.
- **`first_seen` and `last_seen`** show a wrong clock as it is.
- **Asking for both periods in turn** rebuilds a pattern's kept work each time. That costs only time.
- **`pieces.of` and `Present`** each derive a piece's length, passes and watched time, from differently weighted sums.
  One derivation would need the join fitted again.
- **REST's record** lends three fields to the clock under other names. Mending that changes the format.
- **"Published"** in prose still means whatever is in a body.
