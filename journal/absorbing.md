# Taking over a body without losing weight

A learner takes over a body after a lost disk (a *resume*), and when its craft has finished another
stream (an *absorb*). Both are now `Learner._take`: a resume absorbs into an empty learner.

## The loss

A fine body holds a cell's weight in steps of 2.2%. A resumed learner took that for the exact sum,
and rounded again. Rows worth under half a step were lost each time: 39% of the weight after 200
resumes. Bounded streams make this the usual case, since a young stream absorbs an old one.

| Option | Verdict |
|---|---|
| Dithered rounding | Unbiased, but it is Morris's counter: the error of a cell tends to sqrt(0.022 / 2), or 10%. Worked out, not built |
| Exact totals for each component, and cells rescaled to them | Right in total. But new rows in one cell are credited to all, and every save pays bytes. Not built |
| Exact sums in every fine step | Some 40 cells change in each batch, for a case that most streams never meet. Not built |
| **Round only what this learner added** | Chosen |

Each cell knows how much of its weight came from a body. It states remainders of its weight and mean
velocity, to 1.1% of the *rest*. The errors of all its learners then add up to one rounding of the
whole. A stream that never took a body over has no remainders, and pays nothing. A remainder has at
most 15 bits, so a learner that adds nearly nothing may still err by 5e-7: ten thousand resumes in a
row cost half a percent. A cell's shape has no remainder, so it lags while each learner adds little.

Ten lost disks on real craft: of the last 4,000 s the cells hold 3,995, and the total is off by 0.1%.
The tests make 150 breaks of each kind, and 1,000 in CI. The codec states the remainders' length above a cell's
last value, which had one bit. So differences of format 2 still decode, and no disk needed migrating.

Where the disk still has the larger stream's learner, that one goes on and the smaller is absorbed.
Then only seconds of traffic are rounded, and the old atoms, cut and silences stay exact.

Where two cuts meet, the finer stays. With the coarser, a young stream's 1 km cells would have
flattened a week of detail. A piece goes to the table that it would merge with in a sweep, or else
to a free one, so a thousand absorbs of one lane leave at most three pieces.

## The stream that stopped

Beyond 20,000 leaves, those of each quarter cell were pooled. Atoms that later moved were still
subtracted from their own leaves, which went negative. A discard then moved the negative leaves, and
every later fold failed. The sums of atoms that can move now stay in their leaves.

`tests/learner_fuzz.py` runs lives of busy lanes over up to 200 km, with bad clocks, discards, lost
disks and absorbs. It checks counts, weight, the codec and every bound after each step. It found:

- Trails grew without a bound (27,000 entries for 4,000) while atoms were let go of more often than
  every 14 batches, since the limit was only looked at in the batch after their pooling.
- The hidden cell's remainders were cleared with its shape.
- An absorb straight after a discard wrote a time of -1.

After those, 100 lives of 500 batches passed.

Should a fold still fail, the batch is counted in `other`, and the learner resumes from the body.

## A discard that comes late

A cut-off craft lost what it had measured between the command and the heal.

| Option | Verdict |
|---|---|
| The command names the batches that it can see | Keeps the bad rows from between the cut and the command |
| The command's time, or the fleet's | Needs two clocks to agree |
| Snapshots of the sums, subtracted | Rounded cells and moved atoms leave garbage, and the cut is only as exact as the snapshots are frequent |
| **Ages, and the latest batches** | Chosen |

A roster travels with each discard's age, to which each holder adds its own elapsed time. While any
craft is silent, a craft keeps its last 240,000 rows. It learns those from after the
command again, 64 batches with each new one, and absorbs them out of `other`. On seven real craft,
with 4,000 rows on each side of the command, the first lane went and the second kept all 4,000.

Every doubt errs towards discarding: time on the air, and rows beyond the limit. A body
changes only with a batch, so the rows are off the map from the heal until the craft's next one.

The batches were at first only in memory, so a restart in the cut lost them from the map. They are now
ledger records, written with their summaries, and one more record says what is still to be given back.

| Question | Answer | Rejected |
|---|---|---|
| Which batches go to disk? | All: a second copy of each packed batch | Only while a craft is silent: a cut shows after 8 s. The learner's log: a checkpoint clears it, and it has no times |
| How old is one after a restart? | By the kernel's uptime, which goes on | |
| And after a reboot? | By the wall clock, if the kernel says that a time source steered it both times. Otherwise it is discarded | Any wall clock: a board without a battery resumes where it stopped, so bad rows would seem later than the command |
| What if the disk is old? | A learner that must resume from statistics which have heeded the discard drops all that the disk retained | Trusting it: the rows would come back twice |

On real craft the disk alone was not enough: a craft that was idle since its boot had no writer, so the
amendment was dropped. It now claims its stream for it.

### A discard that is read in a bundle

A bundle's roster has no ages. A cut-off craft that restarted from a rewritten bundle took the discard for new, and
lost every row since the command. The fleet then had the same version, and so never sent its ages. A roster from
the ledger, and one that `wakemap keys` sent again, had the same fault.

| Option | Verdict |
|---|---|
| Ignore a bundle's roster if it discards this craft | If all craft are discarded while none runs, nobody ever takes it |
| **The roster states the command's moment** | Exact on one machine, or between two steered clocks, with nobody in reach. It cannot help a clock that drifts |
| **The administrator sends ages** | For a craft that only the administrator reaches |
| **A copy with ages replaces one without** | Needs no clock. It is one more mark of the same version, so gossip needed no change |

Each of the three gives a latest possible time, and a craft takes the earliest. That may move after it has given rows
back, so its debt is now a range of batches, and each is given back once. On six real craft, each source alone brings
the later lane back and leaves the earlier one out (`test_a_discard_that_a_craft_reads_in_its_bundle_spares_the_later_rows`).
A death between storing the roster and noting the debt no longer matters, since a boot dates the discard anew.
What is owed is now looked up at each tick, and not once, so the batch that was in flight comes back too.

Of rows that span two streams, the last stream's come back at once. An older one's come back when it is absorbed, which takes a batch:
a closed stream cannot be amended. So they stay on disk while they are owed. Absorbing without a batch would end that wait, but a token's count would
no longer cover what was absorbed.

Still discarded: the later rows of a craft that loses its disk, and those that no clock can date. Without a steered clock, that
is rows from before a reboot, and the time for which every holder of the roster was off.

## Track numbers that are used again

An id was worth 10 nats, and its gate covered a sector after some minutes. So two false returns with
one number were a vessel that reports slowly. After 10 s, a row must now fit the forecast, unless
the whole sensor is slow. Twelve real craft list one lane, with 32,768 numbers and with 100.

My first try gave all rows with ids a density of clutter. That woke the rule that finds a lost vessel
under a new id, which then took a slow sensor's new vessels for old ones: `slow` listed 6 for 7.
Left: a false return with a number that a vessel has *at that moment* can still end its atom. That
makes idle pieces, though no pattern.
