# One check of live velocities

## The problem

Four detectors watched a live source: one for a gateway's AIS, one for jolts, one for drifts, and one for the last 25 s of legs. Each had fixed limits, and two kinds of wrong rows passed them all.
A wrong gateway got two reports of each vessel past if they were over 10 s apart, or if its fault began later. A compass that drifted slowly was sent up to 13 degrees off, though the positions were exact.

## The idea

The old detectors asked whether the *past* velocities fitted the positions, which shows a fault only after its rows have gone. The new check also asks whether the *newest* velocity fits the step that its vessel has just made.
If it does not, either the vessel has just turned or the row is wrong, and the row waits until that is known. A jolt, a drift and a gateway's fault are then one case. The rules are at the top of `readers/steps.py`.

A step is as short as the noise allows: from 4 s among exact positions to 40 s among noisy ones. The noise is how far a fix lies from the line between its neighbours, so no wrong velocity can widen it.

| Option | Verdict |
|---|---|
| Hold every row until its vessel's next | It needs no trigger, but delays every radar by up to 45 s, and thinned AIS by minutes |
| Send a doubted row as only counted | Not built. Its water would read as empty |
| Replace a doubted velocity by the step's | Not built. It changes right rows at every turn, and all rows of a recording that is played fast |
| **Hold the queue from the first doubted row until any row is proved** | Chosen for radars and tables, which report often |
| **Let a doubted row wait while later ones go on** | Chosen for AIS sentences, [later](#the-wait-of-ais) |

## Results

Six vessels report, and the figure is what is sent.

| Fault | Before | Now |
|---|---|---|
| A gateway doubles all speeds from the start, with reports 60 s apart | 12 wrong rows | None, unless it falls silent before any second report |
| The same begins later, with reports 5 to 180 s apart | Up to 12 | None |
| A course drifts by 0.2 degrees a second among exact positions | A miss of 0.23 | Under 0.1 |

These are of right input, replayed on a simulated clock. The radars have up to 50 m of noise, turning vessels, and vectors that lag by up to 30 s. Half give vectors through water that a tide of 1 m/s sets.

| Input | Rows | Skipped before | Now | Waited before | Now |
|---|---|---|---|---|---|
| 46 crops of New York as live sentences; waits of over 30 s | 25,970 | 0 | 0 | 40 | 1031 |
| 40 simulated radars; waits of over 5 s | 17,376 | 976 | 984 | 2,222 | 2,658 |

All the radars' skipped rows are of those in a tide, whose velocities are indeed not the vessels'.

## The wait of AIS

The first version held the whole queue, and a first report under way waited up to 200 s for its next. In New York, 1,804 rows waited over 30 s. A feeder that waits so long loses its squares to a neighbour.
Worse, anyone who tried a feeder with a few reports saw nothing for over three minutes. We noticed only because tests had to be given vessels at rest.

A doubted report now goes into a batch of its own, which states no time, and only that batch waits. We first meant to hold it in the spool. But its square may change owners meanwhile, and each would then leave it to the other.

A first report has no step. Until the next, a right source and a wrong gateway give the same input, so whatever bounds the wait of the one lets the other past.
These are the wrong rows that are sent, when a gateway doubles the speeds of 20 vessels.

| Longest wait of a first report | Reports 3 s apart | 10 s | 30 s | 60 s | 180 s |
|---|---|---|---|---|---|
| None | 40 | 20 | 20 | 20 | 20 |
| 12 s | 0 | 0 | 15 | 18 | 20 |
| 45 s | 0 | 0 | 0 | 8 | 17 |
| 200 s | 0 | 0 | 0 | 0 | 0 |
| Until the source has been silent for 12 s | 0 | 0 | 0 | 0 | 20 |
| **The same, or for four of its pauses** | 0 | 0 | 0 | 0 | 0 |

A fixed 12 s was our first choice, but it gave up rows that a little patience would have caught. A real source keeps talking, since its vessels report in turn, and a second report then soon settles all.
Only a source that falls silent has its first reports sent unchecked. Its rows must be saved though nothing more may come, and the feeder says so if it later finds a fault.
The 1031 rows are those that miss their own step, mostly at a turn, and those behind them of the same vessel. Each may be the first row of a fault.

| Other option | Verdict |
|---|---|
| Remember on disk that a source was right | Not built. It saves at most 12 s a start, and a gateway is most likely to change at a restart |
| Wait in full once three first reports wait | Not built. Five reports and then silence are an ordinary first trial |

## What failed

- The first version asked a step's length to be right within a second, and took half a metre as the least noise. That alone let 8 degrees and 35% of speed pass. The measured noise already holds a coarse clock's, so both went.
- It also called a source wrong if most vessels were off in any way. A tide sets each course another way, so small misses now count only if they are alike.
- It skipped 11 real reports when three ferries docked between two reports. A step now tells only if it began with about the velocity that it ended with.
- It let no report wait over ten minutes, which was also the longest step. But the step in which a fault begins is not steady, and so tells nothing: each vessel must report twice more.
  With reports six minutes apart or more, up to five wrong rows were sent before the verdict. The limit is now 2.5 of the longest steps, so it ends no trial that could still have a verdict. Of the tests' cases from 360 to 600 s, 21 failed before, and none does now.

## What no check can tell

- **A vessel's only report** has no step. A right and a wrong gateway can give the same one. It is sent once the source falls silent, or when the feeder stops. While other vessels have lately been proved, a new vessel's first report goes at once.
- **A miss within the noise.** A right sensor gives the same rows now and then, so a check that refused them would refuse that sensor too. The allowance is 2.5 times the noise, over the length of the step.
- **A replay without its own times** shows nothing of speeds, but only of courses.

On top of the noise, 5 degrees and 12% of speed are allowed, as about for a file, and 10 degrees and 25% for sentences. That is a tolerance and no proof: a tracker's filter lags by as much in any bend.
Fewer than three vessels condemn no source. Each is mended by its positions, as before.
