# Eased tests and untraced reports, read again

A model that had made none of these changes read each one, as [0.7.0's list](eased-tests-of-0.7.0.md) gives them. K numbers are those of 0.7.0's known bugs.

| | What | Verdict |
|---|---|---|
| K89 | On radios, statuses of one digest differ in `on_air` | The checker was wrong. That field describes the craft that answers, as `craft` and `unreachable` do. It now knows that, with a test. The patch for patrols was not run again |
| K94 | `test_gossip.py` checked the shares only at reviews | Between reviews, they must now be exactly those of the last one, so no step is unchecked. That they trail by up to 32 steps is the design, and the manual says so. It is weaker than 0.6.0's promise, and no test can restore that |
| K94 | `test_body.py` allowed a total above its components' | Equality is back for the extreme bodies. A damaged difference may be a valid step that only counts, so there it cannot be |
| K95 | `restore` on radios spares a craft with two keepers, and `images-of-most` settles first | Sound. All vessel time is promised through two bad disks, and these would be three. Both [now wait](bugs/fault-tests-could-fail-by-chance.md) for what they had assumed |
| K95 | An image need not answer during the cut | Sound: a feed of a boot that it has forgotten proves that it lacks its own batches, so it must refuse. It is still weaker, since nothing checks that such a feed came |
| K95 | Density is summed on staggered points | As strict. There is still one point in each square, the limit is the same, and the offsets do not depend on the answer |
| K95 | `test_retiring.py` waits 10 s for `totals` | As strict. The count is checked as before, and a fine body that was lost would leave `totals` null for good |
| K96 | `chaos` excused an image until the heal ended | Narrowed. The excuse ends with the craft's first answer that has all its batches. A doctored record shows it |
| K96 | The simulation excuses a lost page | It applies only after three bad disks, and if no craft has the page. That is an open bug with its own expected failures, and the excuse should go with it |
| K100 | A green run can skip much | With `CI=true`, a skip fails, but for outside data and the 100 starved craft. Thirty starved craft do run. A kill of real craft still keeps unsynced writes, so only the simulation and the store's tests lose those |

## K71: the disk that grew by 97%

`wakemap chaos restarts --range-km 5 --loss 0.02 --restarts 120` saved 16,657 batches and kept every promise. Its fullest disk had 13.3 MB, and grew by 14% in the second half.
Four minutes in, the two disks that were looked at held 4.2 and 4.6 MB, and all but 0.05 MB of each was the ledger's journal and its twin. Those files are appended to until they are reused, so a young disk grows in step with time, and doubles in the second half of a short run.
There are four of 16 MiB at most, each with a smaller twin. `tests/node/test_store.py` holds a journal to its bound through 60 crashes. So this is no leak. The run was too short to fill them.

## K76: "an internal error" on a colliding channel

`wakemap chaos tour --range-km 5 --kbit 500 --loss 0.02` kept every promise on 30 craft, and none logged a traceback. The first report kept no log, and the protocol has since been replaced. It stays untraced.

## K70: slow saves on starved cores and slow disks

Nothing was tried. [A boot takes a second of processor time](starved-fleets.md), which is minutes on a two-hundredth of a core. The manual asks for a twentieth. A test of either figure would assert a timing of real processes, and so fail by chance.
