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
| Let a doubted row wait while later ones go on | Not built. Its watch would be stated without it, and an owner could vouch for its time |
| Send a doubted row as only counted | Not built. Its water would read as empty |
| Replace a doubted velocity by the step's | Not built. It changes right rows at every turn, and all rows of a recording that is played fast |
| **Hold the queue from the first doubted row until any row is proved** | Chosen |

## Results

Six vessels report, and the figure is what is sent.

| Fault | Before | Now |
|---|---|---|
| A gateway doubles all speeds from the start, with reports 60 s apart | 12 wrong rows | None, also at 30 and 180 s |
| The same begins later, with reports 5 to 180 s apart | Up to 12 | None |
| A course drifts by 0.2 degrees a second among exact positions | A miss of 0.23 | Under 0.1 |

These are of right input, replayed on a simulated clock. The radars have up to 50 m of noise, turning vessels, and vectors that lag by up to 30 s. Half give vectors through water that a tide of 1 m/s sets.

| Input | Rows | Skipped before | Now | Waited before | Now |
|---|---|---|---|---|---|
| 46 crops of New York as live sentences; waits of over 30 s | 25,970 | 0 | 0 | 40 | 1,804 |
| 40 simulated radars; waits of over 5 s | 17,376 | 976 | 984 | 2,222 | 2,658 |

All the radars' skipped rows are of those in a tide, whose velocities are indeed not the vessels'.

**The price is the wait.** New York's reports are a minute or more apart, and most crops have only a few vessels under way. When the last to report has turned, the queue waits for another. A feeder that waits for 30 s loses its squares to a neighbour, which may double a few reports.
And a feeder whose first vessel under way is heard only once waits for 200 s, where it waited for 12.

## What failed

- The first version asked a step's length to be right within a second, and took half a metre as the least noise. That alone let 8 degrees and 35% of speed pass. The measured noise already holds a coarse clock's, so both went.
- It also called a source wrong if most vessels were off in any way. A tide sets each course another way, so small misses now count only if they are alike.
- It skipped 11 real reports when three ferries docked between two reports. A step now tells only if it began with about the velocity that it ended with.

## What no check can tell

- **A vessel's only report** has no step. A right and a wrong gateway can give the same one. It is sent after 200 s, or when the feeder stops. While other vessels have lately been proved, a new vessel's first report goes at once.
- **A miss within the noise.** A right sensor gives the same rows now and then, so a check that refused them would refuse that sensor too. The allowance is 2.5 times the noise, over the length of the step.
- **A replay without its own times** shows nothing of speeds, but only of courses.

On top of the noise, 5 degrees and 12% of speed are allowed, as about for a file, and 10 degrees and 25% for sentences. That is a tolerance and no proof: a tracker's filter lags by as much in any bend.
Fewer than three vessels condemn no source. Each is mended by its positions, as before.
