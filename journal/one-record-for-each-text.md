# One record for each text

## The problem

Pipes got new rules in each of three releases, and new faults each time. An independent model found nineteen in the feeders and clients of 0.9.0, most with exit 0. Nearly all had one of four causes.

1. A text was known by its last 4 kB, the addresses of its craft and a file's time. None of these proves anything.
2. Success was judged from a tally in memory.
3. What counts as a repeat died with the process.
4. A pipe's road was guessed once, early, and by a decoder other than the file's.

The first three are replaced. The fourth is narrowed, and its replacement is [designed below](#not-built-one-reader).

## A text is known by its bytes

A live pipe's spool is now the lasting record of its text. It keeps the first block of 4 kB, the last three or more, and a hash of every block between.
A new text is placed in an old one by its first row, and compared from there on (`readers/overlap.py`).

| The comparison | What the feeder does |
|---|---|
| reaches the old end | It appends the rest to the old spool. So whatever the old run had not decoded is taken over in the same step |
| runs out of new bytes | It waits, and sends nothing. If the pipe ends there, it had nothing new |
| finds a difference, as when a power cut took the log's end | The new text gets its own spool, and is live from that line |
| proves no row | The text is new |

| Option | Verdict |
|---|---|
| One length and one hash of all bytes | No. It cannot tell whether a text that is still coming is a prefix, nor place `tail -f` or a rotated log |
| A hash of each line | No. At 200 rows a second that is 138 MB a day |
| Blocks that are cut by their content | Not built. A run of one status line has a cut at every line or at none. Trying all 4,096 alignments of one block takes 16 MB of hashing, once |
| Place a text by its first bytes | Built first, and the property test broke it. A log that begins with 10 kB of one status line fits in hundreds of places, and one check took 15 s |
| **Place it by its first row, and prove it by fixed blocks** | Chosen |

## Repeats outlive the process

`feeder/repeats.py` keeps the last 100,000 rows of each source. We first meant to commit the decoder's fingerprints with each entry of the backlog.
But a backlog is deleted once it is empty, a page more would be written for each datagram, and an heir gets its backlogs only after it has met its fleet, long after it has begun to decode.
So rows are compared as they *leave* a backlog. Older backlogs are read first, so their rows are known by then, and the decoders did not change.

One file for all feeders of a folder would lose rows. Two that hear the same AIS each leave some reports to the other, so neither may drop a report because the other has heard it. Each running feeder locks its own file.

## The road

No text turns live before a row shows that it should, or before its receiver has talked for 5 s. That would have left a silent pipe's backlog unsent, so a relay without a source runs while such a pipe is silent.
Where the live decoder falls back on the machine's clock, the text is also read with a log's clock, and that decides.

## Faults of the first form

An independent model found the first three within minutes. A second reading found the next, and more seeds of the property tests the last two.

- A spool of 0.9.0 has neither its first block nor hashes. Comparing nothing found no difference, so it swallowed every shorter text. What was let go of now proves nothing, unless the old end also lies at exactly its old offset.
- A recording's refused start counted as read, so its `unsent-*.txt` was passed over when it was piped. The spool now notes that part, and a row after it must be proved.
- `--as-new` switched off the comparison with earlier runs, and an autopilot's list counted at each restart. Only `--again` does now.
- A table that began again with its header and its last rows was proved without any header, and so not at all.
- A block of status lines placed a short text in the hashed middle of an old one, and its last rows, which no hash covered, passed for proof. That struck 16 seeds of 138, and none of the first 12.
- A SIGTERM that came as one pass of a recording ended was lost with its event loop, in 2 runs of 36. The handler now notes it outside the loop.

## Costs

| What | 0.9.0 | Now |
|---|---|---|
| A live pipe's record, beside up to 1 MB of its newest text | 4 kB | 16 to 20 kB, and 0.2% of the text |
| Records that are kept | 16 | Up to 256 |
| A live source's repeats | None | 24 bytes written for each row, and at most 4.8 MB |
| A pipe's syncs | Its spool's, twice a second | Its spool's, with each of its backlog's |
| A file among other files' hours | About 2,000 rows are asked about | All its new rows are, at one craft, for about 28 bytes each |

These follow from the formats. No time was measured. With the other fixes of the feeder and the client, the source grew by about 870 lines, where we had hoped to delete some.

## Left

- Up to 4 kB at either end of a text go unproved, if that lies in the hashed middle of an old one. Another row must be proved for that.
- Such a text is placed only once 8 kB of it have come. On a slower link its first rows are taken for new, and only `repeats` holds them back.
- What 0.9.0 had let go of has no hashes, so its spools are still known by their ends.
- The file of repeats is not synced. An undated report of a vessel at rest is not known again, since nothing tells it from the next.
- If the machine's clock is over ten minutes off an autopilot's, the listed reports before its first `SYSTEM_TIME` count again at each restart: 75 to 82 for 69 to 72. Release 0.9.0 skipped them.
- A stopped recording's last lines are kept in `unsent-*.txt`, and not sent.

## Not built: one reader

The guess about the whole pipe remains, in `piping.py`, `pacing.py` and `Leftovers._goes_on`. A text is still a recording up to one offset, and live from there.
So old rows that come after present ones take the live road, and a recording's refusal holds back all of it. This is the design that would end that.

1. **The relay always runs,** from the start of every pipe. The silent relay and `_follow` become one task beside it, which reads the spool.
2. **The file's reader becomes incremental.** It reads a log up to five times to choose its clock, and settles a table from its first lines. Both results are small: `Findings`, and the table's form. Keep them in the spool's state, and decode each new stretch with them, by `nmea.Decoder` or `Table` as a file does. `LiveTable` and `piped.Dates` then go.
3. **Each row is judged by its own date.** One that is undated, or within 15 minutes of the clock, goes into the backlog. Any other is left to the ledger.
4. **The ledger gets only the old lines.** The spool notes their ranges, and the growing file is the header and those ranges. The ledger knows rows by their fingerprints, so the gaps do no harm. A refusal then holds back only the rows that it names.
5. **A wrong clock is a property of the sensor, and not of the pipe.** Rows that are old, but whose dates have kept step with their arrival for a minute, take the live road. They wait in the spool for that minute. `Pace` already measures this, so `Pacing` goes.
6. **A byte is done** once it is decoded into a backlog or lies in a range that the ledger has saved. That is the one test for shortening a spool, deleting it, and exit 0.

Two things need care. A row can be present in one run and old in the next, so step 3 must come after the comparison with the record, and never instead of it.
And an aggregator always has a few rows that are hours late. Each would be a file of its own that overlaps the live hours, so old rows among present ones should stay on the live road, where `replays.py` judges them.

`tests/feeder/test_one_text.py` is the guard for that work. It does not yet mix old and present rows in one text, nor change the way between runs.
