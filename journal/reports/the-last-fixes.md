# The last fixes before 0.8.0

An independent model tested eight changes on real fleets of three to five craft, on direct links, and read a checker's rule and a model.
"Before" is 3b49ca0c. Each case ran once unless a count is given. **No change should be taken back.**

## What is still wrong

| What happens | Now | Before | Cause |
|---|---|---|---|
| A file grows in three steps, and a lane a few metres wide lies on the cut between two craft. Its zone holds 13.4 vessels. | 27.4, and 55 for the present, at one place of three (2 of 2). Fed whole: 13.3 | 52.5 and 120; the same in 0.7.0 | Not traced. It depends on the place, so perhaps on how the two waters are rounded |
| Such a file with a lane 30 m to each side, on three craft | 15.1, and 17.8 for the present. On two craft it is right at six places of six | 17.7 and 21.3 | Likewise |
| The narrow lane, fed whole | 10.0 at one place of five (2 of 2) | 19.4 | Likewise |
| Two AIS files go to two craft, and the first craft is discarded. The second file has two hours that lie a day apart. | 0.8 vessels for 10 | With three other such files, 75,871 in all for 31 | `_share_of_life` takes the day between for watched |
| A log has `(AEST)`, `(NZST)`, `(HST)`, `(AKST)`, `(AST)` or `(WEST)` after its times | Read as UTC in silence, while `(CET)` and `(EST)` are refused. Shown on the reader alone | The same, also in 0.7.0 | In brackets, only the names in `_ZONES` count |

## What the weighing costs (badbcfa0)

- A short lane in a weighed file, with half of all reports missing at random, read 0.84 for 1.00, and 0.95 before. The woven lane of that file went from 24.0 to 12.7, for 13.4.
- New York's week is weighed on 300 craft, but not on 1, 3, 4, 6, 8, 12, 30 or 100. Its first hour never is.
  When the weighing was forced on one day of it, without a fleet, vessels fell by 4% on 1 craft, 6% on 8 and 9% on 60. Which figure is nearer the truth was not found. So figures for 300 craft may have moved.

## What held

- **Weighing.** A woven lane reads 13.3 for 13.4, where it read 25.7: as AIS, as a radar's table, and beside moored or slowly reporting vessels. A feed that was killed midway and resumed saved exactly its 77,279 rows, and read 13.2. A file that 0.7.0 began was finished with exact counts. New York's week on four craft gives the same vessels and gates as before.
- **Discards (1c77767e, f10f72d8).** After a pause around a discard, a lane reads 20.1 for 20, where it read 81. It stays right without a pause, without ids, and after a restart. A second file of one hour reads 10.0 for 10, and one of a minute 12.6 for 10.5.
- **Stored learners.** Those of 3b49ca0c open. Craft of 0.7.0 and 0.6.0 go on from their statistics alone, with right answers. From 0.7.0, 3b49ca0c does so too.
- **Ids and times (87421b18, 44dc985d).** Of 200 spellings given to the three readers, every id that is still read has the fingerprint of 0.7.0. `-1.00` now means no track. Tables with float ids that 0.7.0 had fed were fed again, grown, reordered and through another ledger: 38,327 rows for 38,327. A table in `EST-0500` that 0.7.0 had fed grew without a double.
- **Turns (cc700a8e).** Exact beside a paused craft, with two ledgers at once, with craft of 0.7.0, and where each question about turns takes 6 s. Craft of 0.6.0 lack `/v1/covered`, so they refuse this feeder.
- **Gates in steps (04bb4d6c).** On the same disks of New York, 16 gates equal those of 3b49ca0c in every field: present, `period=all`, `at` and `hold`. A gate of 32 points was unchanged while reads saw five or six maps go by, and a single point waited at most 1 s. After 30 hang-ups the next gate was right, in 1.3 s. No craft logged a traceback.

## Verdicts

**The chaos checker's rule (a492cba3), by reading: sound, and as strict as before 0d5e563c, with one harmless exception.**
It changes only answers that ended before an image of that craft returned. It leaves out whole streams, never part of one.
A stream with a call first made after the return is the image's, since both scenarios take that time after the kill.
The exception is a stream that has only repeated calls, and that nothing named until after the return. It may be an older boot's, and is still left out if the answer's number of batches does not need it. The record cannot tell the two apart, and no client had seen that stream.

**`chains.pml`: a fair model of rules 1 to 3, of the first sentence of rule 4, and of the result of rule 6.** "Rules 1 to 4 and 6" says a little more than it has.
- A boot begins only from nothing or from a published head. Rule 1 also lets it begin from an unsaved one on its disk. With that allowed, Spin finds no fault in 1,717,327 states. The change is `h < heads` for `has(published, h)` in `fold`, and is worth making.
- It has no reads, so the rest of rule 4 is absent.
- A merge is defined as the union of the calls, so rule 6 is assumed rather than shown. Keeping the partial sums is absent.
- There are only three disks, and a save counts them in one step. So keepers never change, and no acknowledgement is stale.

## Leads left

- The cause of the first three rows above.
- New York on 300 craft, scored before and after the weighing.
- Turns where the answers take nearly 15 s. Gates in steps on radios, and a craft's memory while several gates hold old maps.
