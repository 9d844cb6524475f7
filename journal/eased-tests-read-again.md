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

No fix was tried. [A boot takes a second of processor time](starved-fleets.md), which is minutes on a two-hundredth of a core. The manual asks for a twentieth. Real processes would make a test of either figure fail by chance, so `tests/replication/test_open_bugs.py` has both in simulated time.

| Case | Simulated | Real |
|---|---|---|
| Every `fsync` takes 2 s, and a batch comes each second | Saves trail by up to 38 s | 20 to 45 s |
| A craft runs for 4 ms in every 0.8 s, on its slowest clock, and its keepers die | It saves after 9.6 s | [26 to 60 s](bugs/crowded-craft-saves-late.md) |

The second test shows only the part of the wait that is turns and timeouts. Most of a real craft's is its work divided by its share, which the simulation does not count.

## K74: 32 batches lacking among 300 craft

It was seen once, at 1c6cad4, on a protocol that has since been replaced, and was never traced. [Seven later runs of 300 real craft](what-the-fixes-cost.md#300-patrols), five of them on drafts of 0.8.0, all agreed and counted exactly.
But none had that run's day-old `fields12`, which filled a third of the channel. So it is neither shown to be fixed nor known to be open. As with K76, there is nothing that a test could be expected to fail on.

## An image's later stream, in the checker of `chaos`

Commit 0d5e563c let an answer from before an image's return lack a stream that the image began. **That corrects the checker.** The record gives only a sum for finished rounds, and the checker spread it over every stream of those rounds, even one that did not exist yet.
No lasting loss could hide there, since the last answers come after the image, and a shortfall beyond that stream's batches still showed.

But the rule was too wide. The answer *might* lack *any part* of the stream, so a batch that it counted twice passed for the stream's first, if the two had as many rows. A planted double did pass.

| The stream | An earlier answer now holds |
|---|---|
| Has a call that was first made after the image, so no earlier boot can have begun it | None of it |
| Has only repeated calls, and was first named after the image | All or none. The record cannot tell which boot began it |
| Any other | All of it |

I first left out the second row. But an image whose first save fails takes a new stream, so its first may hold only repeats, and a correct run would then fail now and then.
`tests/lab/test_chaos_checker.py` has the planted double, and both readings of the second row. On 30 real craft, `image` passed five times of five, and `images-of-most` eight of eight.
Such runs seldom reach the rule: it applied in none of the nine records that were examined. With two more restarts before the rollback, on seven craft, it applied 7,321 times, and that run passed too.

## The second bad disk in the simulation of discards

Commit 59d9f5b1 only adds a fault. The checker, its two rules and the 30 seeds are as they were, and the rest moves two pieces of code into methods. **It eases nothing.**

- After a `--late` discard, the second fault can only be a moved folder. A lost disk there is a known issue, with an expected failure in `tests/admin/test_returning_discards.py`.
- The new draw reshuffles each seed from there on. The three planted faults are still caught within the 30 seeds.
- `restored_at` keeps the first bad disk, so the second widens the excuse only where the first was a mere reboot. The disk may then really have forgotten the discard. A moved folder gets that excuse too, though it forgets nothing; but its craft cannot tell it from a restore.
- Seed 140 fails, and is now an expected failure. One row is taken, and the test holds every other to the rules.

## The last changes of the simulation's tests

An independent model read these, and ran none. `lab/dst/toy.py` gained an argument whose default is the old value, so no workload changed. The expected failures of `test_copies.py`, `test_migrate.py`, `test_reads.py`, `test_tangles.py` and storm 80774 are stricter than they were.
It found no caller that the lab's new `sleep_until` could hang or break.
