# The list of losses and wrong answers is closed

No general speed work may begin while a known loss or wrong answer is open. [A second reading](reports/second-reading-of-tests-and-proofs.md) had closed 17 of 21 rows, and left a narrower case of four.
This entry records how those were closed, with the ones that were met on the way. Work on radios began only after it. Until then, only the causes of dropped queries were worked on.

| Case | How it is closed | Where |
|---|---|---|
| A copied backlog's rows had gone ahead of a claim | Fixed. No row goes without a claim, so a backlog now waits while all the craft that it names are off | [A backlog's next calls](a-backlogs-next-calls.md) |
| A replay counted a file's lone last row | It was no bug. The branch could not be reached, and is deleted | [Old rows on a live road](old-rows-on-a-live-road.md) |
| A gateway went wrong, with reports six minutes apart | Fixed, for all reports that are close enough to be checked | [One check of live velocities](one-check-of-live-velocities.md) |
| A flow line ran along an island that few had passed | Fixed where chance does not explain the gap. For the rest there is a proof, and every line has a margin | [Gaps in cells](gaps-in-cells.md#an-island-that-few-have-passed) |
| Harbour 181564 read 4.6 times the truth | No program could do better, and answers now say for how long they watched | [Two harbours and a patrol](two-harbours-and-a-patrol.md) |
| Harbour 181494 read a quarter of a lane | Its margin now holds | The same |
| Harbour 185028 left a slow sensor's lanes unlisted | Fixed | The same |
| A patrol's means held only 87% | The simulator's vessels keep their speeds | The same |
| A waiting call escaped a late discard, at a bad disk with a fast clock | Fixed. It is refused | [Excuses from the truth](excuses-from-the-truth.md) |
| A fuser kept tiles whose cells were gone, so equal summaries gave different counts | Fixed | `tests/model/test_incremental_fuse.py` |

A reader who had not written them checked three proofs: the island's, the file's that ends with its last row, and the wait's in a fleet that has never had a discard. Each gives two histories with the same inputs that need different answers.
The third holds only while a body is one sum. Its entry has a design that would lift it.

**One case is closed by judgement, and not by the letter.** Harbour 185043 misses 11 of its margins, whose tops lie at 0.72 to 0.98 of the truth. Its class holds 98.9% of margins that promise 95%, and [two wider rules did not mend it](two-harbours-and-a-patrol.md).
We take it for the tail that every honest margin has. The other 28 of the 30 swept harbours that missed more than once were not traced.

Three of 422 fresh storms also fail. Each is a wait or a refusal after nine or more bad disks, and none loses or doubles a batch. They are among [the known issues](../docs/known-issues.md).

## Met afterwards

Speed work stopped again for these, and went on only once all were fixed, each with a test that failed before.

| Case | Test |
|---|---|
| Ten thin lanes across one craft's water emptied the list of patterns | `tests/model/test_many_lanes.py` |
| A dense crowd of unrelated vessels was listed as patterns | The same |
| A past day took a square that a watch only touched for wholly watched | `tests/history/test_edges.py` |
| [A busy spell that was over closed a thin lane](bugs/a-busy-spell-closed-a-thin-lane.md) | `tests/model/test_busy_spells.py` |
| A Parquet file whose MMSIs were floats of 32 bits merged vessels. It is now refused | The tests of Parquet |

Two more were found by [a trial](reports/trial-of-places-and-the-library.md) while speed work ran, and were fixed within a quarter of an hour: [a lane that took in a crowd](crowds-and-thin-lanes.md#a-lane-took-in-the-crowd-around-it), and a closed lane that was logged as opened.
