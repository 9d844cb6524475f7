# Three pools of tests

## The problem

The suite took 35 to 50 minutes on 32 cores, and three of five submissions had failed on one intermittent test each. Nothing recorded how long a test took, or kept what a failure left.

All tests shared twelve workers, because a fleet of 30 craft needs up to three cores. A simulation needs one, so simulations left twenty cores idle.
Long tests went first, so a dozen fault scenarios started together.

## The design

`tests/pools.py` runs three `pytest` processes at once, and a file's folder decides its pool.

| Pool | Workers on 32 cores | Why |
|---|---|---|
| Fault scenarios | 6 | Each uses about two cores, and races the clock. |
| Other tests on real craft | 12 | They wait for over half of their time. |
| Simulations | 20, at the lowest priority | They do not race the clock, so they take what the others leave. |

Each test's wall and processor time go to `build/tests/`. Those over ten seconds are stored in `tests/durations.json`, and the longest start first.
No seed, size or limit of any test changed for this. On fewer than 16 cores there is one pool, as before.

## Options that were not built

- **Fixed cores for each pool.** The pools end at different times, and a pool's cores would then idle. Priorities hand them over at once.
- **One `pytest` with a scheduler of its own.** Every worker collects every test, and a worker without root cannot raise its priority again.

