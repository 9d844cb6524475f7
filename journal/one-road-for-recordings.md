# One road for recordings

## The problem

Up to 0.8.0, `feed` had two roads. A file went through the ledger, which keeps each batch with its call. A slow pipe was a live source, which keeps [receipts](receipts-of-pipes.md).
Each road had to recognise the other's rows, which took 505 lines and still left nine expected failures: around restores, other ledgers, held fixes, and rows that were left to an owner.
A pipe's first second was in no backlog, so a kill lost it, and a restart could cut a frame or a tag. And UDP, TCP and serial sources had no receipts at all: 60 reports by UDP and then their log counted 120, with exit 0.

## Options

| Option | Verdict |
|---|---|
| Name each call by its source and offset | A craft recognises only its own calls, so a stand-in would still double them, and every call would be a guest |
| Spool every source raw | It gains nothing for UDP, TCP or a port, whose buffers die with the process |
| Read a pipe, then write its spool | In a model with 300 kills, the stream broke 171 times. With `splice` it never did, so a pipe is spliced |
| Let every feeder send all its AIS, and delete ownership | On one seed each, six and twelve receivers gave 0.82 and 0.92 of the vessels, for 0.89 and 0.94, with over twice the rows |
| **Feed a recording as a file that grows, and let the live road recognise no row** | Chosen |
| Cut that file every few megabytes | Not built. Each cut loses the header, the clock and the craft's position, and the time between two files is not watched. Each pass reads all of it instead, and takes at most a third of the time |
| Note a live pipe's text as a version in the ledger | A live feeder would need the ledger's lock, which a paused file holds. And it knows only a text from its first line, so `tail -f` would double its ten lines at each start |
| **Keep the last 4 kB of a live pipe's text, and its length** | Chosen. A new text that holds that end, no further in than that length, is live from there. It covers `tail -f`, `tail -n +1 -f` and a rotated log |

The first sketch called a pipe a recording if its newest row was 15 minutes old. That would feed a sensor with a wrong clock as a file for ever, and would call `tail -n +1 -f` of a running log live from its start.
So the times are followed for each second ([the rules](details/feeding.md#sources)). They are medians, since an aggregator always has a few rows that are minutes late.

A recording that turns live has held up its newest rows for one pass. So the spool notes when bytes came, and the backlog dates them by that.

**Going on in the middle of a text.** The old code kept a header and an unfinished line, and guessed whether the next bytes went on from them. Now the last 4 kB are decoded again and their rows dropped.
That restores the clock, the craft's position, and any cut tag, frame or message, with no rule for each. One guess is left, for a writer that starts again without a header: a whole row after a begun one.
Our first version of it took the rest of a cut tag for a new sentence, exactly as the old one had. A sentence now counts as begun only from its `!` or `$`.

## A live source's log

A live row may have been saved, left to an owner, or still be in a backlog, so nothing can say which of a log's rows the fleet has. The file is refused instead, by two witnesses.

| Witness | It knows | It misses |
|---|---|---|
| The ledger's own record of hours, with one box for each ten minutes | AIS and radar, by the source's own clock, from the moment that a row is heard | Other accounts and machines |
| The craft's stays | Any feeder's live AIS | Unsent backlogs, and a source whose clock is far off. Merged stays cover their gaps too, so a file that fills an outage may need `--as-new` |

The record is written as rows are heard, and not as they are saved. Otherwise a boat could come home with a full backlog, have its log fed, and then send that backlog.
Another machine's live radar refused nothing at first, since two radars of one water are two sensors.

## What each change gains

| Change | Expected failures that now pass |
|---|---|
| A recording is a file | Another ledger's pipe, and a radar's; held fixes; a restore, in both orders; a partly saved batch; two craft; `--again` |
| The raw spool and its offset | A kill in the first second; a cut tag; a cut frame |
| The refusal | A row that was left to an owner; the log of a UDP source |

## Costs

- The source did not shrink, as we had estimated that it would by 650 lines. This change and [the backlog's](a-backlogs-next-calls.md) deleted six files of 661 lines, and added seven of 985. The estimate had no place for `tail`, for a stop in each state, or for a wrong clock.
- A recording waits its turn behind a file, and is held in memory as a file is. A source that outruns the clock for ever is fed ever more rarely.
- `zcat` now needs room in `--state-dir`, and not only in `$TMPDIR`.
- A live pipe writes its bytes once more, with a second `fsync` twice a second. Neither was timed.
- A log that a live pipe has partly given is no longer topped up as a file. It is refused, and the same `tail` must bring the rest.
- Receipts of 0.8.0 become hours of a live source, so a file that was piped slowly then is refused, and not skipped.

## Left

- A power cut can take the end of a log that `tail` follows. The text then no longer holds the spool's end, so its old part is refused and kept, and only the new rows are sent.
- An image of the feeder's disk holds an old end. Unless it is marked `restored`, `tail -n +1 -f` sends all that followed once more.
- Replays by TCP or UDP, and other ledgers' live logs, [have since got a rule](old-rows-on-a-live-road.md).
