# Clocks set back, and young sensors beside a file

An independent model tested two fixes for a few minutes on a busy machine. Each case ran once. Neither fix made any case worse, so keep both.

## A craft's clock that is set back (7806d694)

On five real craft, one restarted with its clock 40 s slow. All five lanes read 16.0 or 16.1 vessels for a true 16, and 95 s watched of 95. This was not run on real craft before the fix.

The rest ran in one process, on the model alone, so these are leads. A radar without ids gives ages for 130 s. Clocks step by 40 s unless stated. The figures are vessels for all time, as a share of the truth.

| Case | Before | After |
|---|---|---|
| The craft's clock is set back: alone, with a backlog, or put right later | 1.44 | 1.00 |
| It is set back 100 s | 1.30 | 1.00 |
| It is set back, with two sensors whose clocks are right | 1.44 | 1.00 |
| The sensor's clock steps either way | 1.00 | 1.00 |
| Right clocks, with a pause, a backlog or reversed batches | 1.00 | 1.00 |
| The craft's is right, and one of two sensors is off either way | 1.00 | 1.00 |
| **The craft's was fast and is put right** | 1.44 | 1.44 |
| Both clocks are set back together | 1.44 | 1.44 |
| Both were fast, and the craft's is put right before the sensor's | 1.44 | 1.30 |
| The craft's is set back, and a backlog comes newest first | 1.44 | 1.44 |
| The craft's is set back, and 35 s of scans are lost | 1.05 | 1.05 |
| The craft's is set back, and one of two named sensors has a wrong clock | 1.44 | 1.22 |
| The same, with unnamed sensors | 1.44 | 1.44 |
| A fast sensor's first calls are held up | 1.34 | 1.34 |
| The sensor's clock gains 8 s every 30 s | 1.14 | 1.14 |
| The sensor's clock runs 30% fast | 1.23 | 1.23 |

The fix acts only while the sensor has no shift. A fast craft has already given its sensor one, so putting it right still overcounts. The known issue speaks only of a craft that restarts slow, and should name this too.

## A young sensor beside a file (af7901fe)

Three real craft watched lanes of 20 while a file of 40,000 rows was fed. With the fix, two runs read 19.2 to 21.1. One shorter run before it read 19.8 to 23.3. In one run of each, all craft gave the same patterns and the exact count of rows sent (41,560 after, 41,680 before).

Radio bytes were not measured. As a stand-in, these are the bytes that changed between one stream's successive coarse bodies, in the model alone.

| Span | Before | After |
|---|---|---|
| The sensor's first 60 s | 331 | 333 |
| Its first 310 s | 2,143 | 2,166 |
| From 310 to 450 s | 513 | 513 |
| A second file, after the sensor stopped at 60 s | 3,295 | 3,310 |

The rule had not ended for the sensor that stopped early: it counts seconds watched, not age, and still held after a file that came an hour later. That cost 0.5% here.

## The tests

Both changed files give 7 passes and 4 expected failures. The formerly failing cases keep their bounds and must now pass. They use fixed data and no real clock, so a busy machine should not fail them.

## Leads left

- Show the remaining overcounts on real craft.
- Measure radio bytes, above all for long file feeds after a sensor that stopped early.
- After both clocks were fast and only the craft's is put right, the code keeps the sensor's fast dates. Effects on other craft were not tried.
