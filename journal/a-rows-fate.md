# A row leaves the disk only once its fate is known

**Problem.** Nine bugs lost rows, or stranded them, and five stopped a live feed without a word. Two rules were behind
them. A batch was addressed to its craft when it was planned, for good. And `invalid` deleted it, though a craft also
says that of a feed that it did not make, or of a batch that is only too long.

## Who a batch goes to

| Design | Why not, or why |
|---|---|
| Plan the batches anew at each start | A live feed runs for months |
| Give `AsyncSensor` a way to take batches back | A taken-back call keeps its number, so the sensor needed a third state, and doubts stayed at a dead craft |
| **Close a stuck craft's sensor, and route by its receipts** | `refused` and `pending` already say which batches are free, and which in doubt |

A craft is stuck after 12 s without a settled batch, since an overloaded one still takes a batch in 10 s. It is left only
if another opens a feed, and is tried again every 3 s. A call in doubt is repeated at its craft and at the others in turn.
A track that changes craft is split, and closing may cut one more call short.

**A wrong guess.** A feed whose craft is stuck takes on no AIS reports, so that another may count them. At first one batch
in doubt was enough to be stuck, and a quiet minute would then have ended the feed for good. Only a fresh batch counts now.

## What `invalid` means

| Reply | Not in doubt | In doubt |
|---|---|---|
| 400, 404 | Tried once on a new feed, then kept while the craft rests | `pending`: asked elsewhere |
| 413 | Halved, as are all later batches | The same, since a craft judges the number first |
| 422 | Halved until one row is left, which is tried on a new feed before it is given up | The same |

Opening a new feed after every `invalid` is simpler. But a sensor with a bad batch now and then would push the craft's other
feeds out of their table of 64, and make their doubts unknown. So the old feed is taken up again if the rows prove wrong.

## Whose backlog it is

| Design | Why not, or why |
|---|---|
| One database for an account (0.5.0) | Any process that is paused in a commit stops the rest |
| One for each run, which copies the dead ones in | A restart on a full disk needs twice the room, and a million rows hold up the receiver |
| **One for each feed, locked while it runs; dead ones are drained where they lie** | Nothing is copied. Meeting the fleet only changes a label |

Rows are numbered, so a spool that a power cut brings back is not heard again. Backlogs of 0.5.0 and before are copied once.

## A slow link

A call to `/v1/vessels` named 5,000 reports and had 2 s. It now names as many as crossed in 0.6 s last time. At 128 kbit/s and
75 reports a second, a backlog of 45 s was gone within the next minute: 9,010 of 9,010. A batch has 10 s before it is in doubt.
