# Scans that go to several learners

**The problem.** A sensor's scans can be folded by several learners, whose bodies are merged later. That happens when two copies of a craft run, and when a retired craft's calls in doubt are repeated at others.
A learner that gets every other scan pays for the time between, as it would for a slower sensor. The merge added the vessel time and united the watches, so on real craft 24 vessels read 45.

No copy can tell by itself. Every other scan of a fast sensor is just what a sensor of half the pace would send. So the merge must decide.

| Option | Verdict |
|---|---|
| A copy leaves gaps of a few scans unwatched | It cannot see strict turns |
| The merge scales the vessel time of shared seconds | Cells, pulses and hours would all change, and totals would no longer add up |
| **The watches of two histories add up** | Chosen. A reader does the same with two craft, so a merge no longer changes the answer |

A guessed watch has one table of spells, so the seconds and the box that two histories share become one more stay, of another source. That costs bytes only after such a merge, and a body keeps 32 at most.
On real craft the lane now reads 24.3. With no network, two or three copies that take 1 to 60 scans at a time read within 6%, and so do copies with sensors of their own.

**The price.** Copies that each get the same part of every scan read half, where 0.8.0 was right. Their bodies are those of two copies whose own sensors see one lane, which 0.8.0 doubled.
An independent model found that the margin of a stated watch missed that: 80 within 48 to 127, for 160. A merged stay has more seconds than its span, so a reader can see the overlap with no new field, and the margin now holds both readings.
Holding both copies against the history before them could mend the figure too. That was not tried.

## A retired craft's calls

These are known to be scattered, so each row weighs what the stream's rows have on average, and their watches are united. Three things were wrong.

| Fault | Cause | Fix |
|---|---|---|
| Most rows stayed in `other` | A guest's piece was learned afresh from one batch, which confirms no vessel | The piece takes its head's dates, weights and seats. A scattered row that fits a known piece is believed |
| Slow scans read 0.73 | The first scan at each craft weighed a second, and the rest were scaled down to it | A row weighs the stream's mean, or else its short watch |
| False returns would then have counted | A resumed learner does not yet know that its sensor gives tracks | A row that fits no piece goes to `other`, if the body states a noise |

**The first version passed all its tests, and read 9.4 for 12 on real craft.** It took any body of several batches for a history. But craft keep guests' pieces in sums, and a craft that lacks the retired one's exact body begins a head from nothing.
Both were then added as histories. Their step now stays at 1, which marks them with no new field. The tests merge in all three ways.

**One real run in six then read 14.9.** The retired craft had watched for 30 s, and its vessels' rows happened to end at one distance on two sides. So its range was cut, a merge kept the cut, and the rows beyond it had a quarter of the watch.
I first let a cut stay merge with an uncut one, which did not mend it. A range is now cut only after five minutes of watching. Fifteen such lanes then read 11.9 to 12.0 with no network, where the worst had read 17.4.

**Not built.** Giving scattered watches a file's source would also unite them before the merge. But a file's watch is a guess, and would widen that lane's margin for good.

**Left.** Until the merge, a head that began with nothing is read beside the others, so a scan in parts is watched at each. The margin holds that.
If such a head has no watch either, nothing shows the sensor's pace, and each row stands for a second.

**Test.** `tests/model/test_retried_scans.py`.
