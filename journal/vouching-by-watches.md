# An owner vouches by its own watches

**Problem.** A feed deletes a report once the square's owner has vouched for it. [Four bugs](bugs/owners-that-do-not-save.md) showed that the evidence was too weak:
it was that the owner's craft counted batches, and that the owner had once heard the square.

## That an owner ran

A body already has the end of each owned square's last watch, so this costs no bytes on the air. But it changes only at a review, every 16 s, and it is by another clock.

| Option | Why not, or why |
|---|---|
| The craft ends a claim by the time at which batches arrive | It needs more state in the learner, and late news of a dead owner still passes for fresh |
| The time at which the feed saw the watch change | After a partition, a watch of minutes ago passes for the present |
| **The watch's own time, set against the feed's uptime by the least delay seen** | Late news is dated rightly. The offset may rise by 1 s at each review, for clocks that drift |

The count of batches still tells that an owner is *silent*, so a takeover is as quick as before. With files flowing, it takes up to 30 s longer.

## That it heard the square

Letting every grade lapse after a fixed time cannot serve. An owner vouches up to 80 s after a report, so a grade must last that long, and a deaf owner then vouches for a minute of reports.
So a grade lapses in two ways: 100 s after the square's last vessel was heard *elsewhere*, or as soon as that vessel is overdue. That is after three of its intervals, over the share that arrives, and within 30 to 200 s.

Lapsing made squares change hands more often. Three rules hold that down:

- A feed keeps a square that it once heard against one that only assumes it.
- It takes a square from a living owner only if that owner's watch of a later time still shows a worse grade.
- An owner that only assumed a square still vouches for the time in which it was empty. Without this, 8.9% of the watched time was sent twice when a good receiver relieved a poor one, for a bound of 6%. The guess that poor receivers lapsed too soon was wrong: waiting longer for them changed nothing.

## The price

Offline, with the receivers of `tests/feeder/receivers.py` and three fresh seeds (801 to 803):

| | `vessels` over the truth, 0.7.0 | Now | Copies of each report that is sent, 0.7.0 | Now | Share of the heard reports that are sent, 0.7.0 | Now |
|---|---|---|---|---|---|---|
| 6 stand | 1.00 to 1.01 | 0.99 to 1.01 | 1.13 | 1.14 | 0.87 | 0.88 |
| 6 roam, with faults | 0.96 to 1.01 | 0.96 to 1.01 | 1.84 | 1.91 | 0.93 | 0.93 |
| 6 stand, sparse | 1.02 to 1.13 | 1.04 to 1.14 | 1.14 | 1.22 | 0.86 | 0.88 |
| 6 roam, sparse | 0.96 to 1.01 | 0.99 to 1.07 | 1.29 | 1.42 | 0.87 | 0.90 |
| 24 roam, the first 75 s | 0.91 to 0.95 | 0.90 to 0.95 | 4.61 | 4.69 | 0.75 | 0.75 |

So sparse traffic reads 2 to 4% higher, and has up to a tenth more doubled rows. Grades also change more often, and those bytes were not measured.

## What is left

- A vessel that a half-deaf owner has lost may sail into a square that is still graded. Its reports are dropped for up to a minute.
- At a stop, a batch of the owner's is dated by when it became known. On radios that can be 10 s late.
- An owner's first two watches that both arrive late give a wrong offset, until a prompt one comes.
