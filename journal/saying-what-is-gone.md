# Saying what is gone

Three bad disks can destroy every copy of something. No protocol can prevent that, but up to 0.8.0 the fleet did not say when it had happened.

## A token whose batches are gone

Three craft were cut off, saved, answered an operator, and were destroyed. Every survivor then answered that token with 503 for ever, and the Python client read nothing more.

| Option | Verdict |
|---|---|
| Call a token lost once its craft is shut out | Wrong: a keeper that is off may have the batch |
| Ask the fleet about every token that a craft is behind | On radios many tokens are seconds late, and each question changes every card |
| **Ask only if its craft is retired, or is heard and has not sent the batch within 30 s** | Chosen. The answer is 410 once every serving craft has said that it lacks the batch, which takes about 6 s in a small fleet |

While a craft is off, or has yet to hand over, the answer stays 503. The 410 has a token for all the rest. A stream in a token also stands for the earlier ones, so the craft puts its own newest stream in the lost one's place.
The client goes on with that token, and logs a warning. We did not make it raise: a program that only watches would stop for something that it cannot mend. It does raise from `include`, whose caller has asked for those very batches.

## The status

| Field | What it says | Why so |
|---|---|---|
| `off_map` | The rows of each craft that count in `other`, for want of a mend | No craft ever says that it lacks a piece, so the fleet cannot tell "not yet" from "for good". It gives the number for as long as that lasts |
| `coarse` | A mend took a coarse body, since every craft lacked the fine one | The mark is in the head, so every craft gives it, and it outlasts boots. The storms check that no coarse map goes unmarked |
| `left_out` | A head is not counted, for want of [a lost page](no-head-without-its-pages.md) | |

We checked the argument that a late backup cannot bring back detail. It holds only for a disk of bounded size: a fleet that kept every piece since the mend could add them to the backup's body.
Pieces are kept for about a week, so that works for a while. [It has since been built](mending-what-is-sure.md#a-backup-that-comes-late).

## A damaged database

The journal could replace a database that is damaged beyond mending only if it had a head whole, and a head was written whole every 32 saves. We meant to write it whole at the first save after each transaction.
That leaves out the save that shares the transaction, and the heads of craft that save no more. So each lap of the journal now begins with all held heads, which the store copies from memory.

## A watch that was away

A watch told only of the streams in `version`, so it missed one that began and finished while it was not connected. The client mended half of that by a second watch for each stream that it had seen.
The craft now reads the missing streams from the head's links and pages, from the caller's token on, and the second watch is gone.

The client cannot send its session's token when it reconnects, since a read may have taken that past streams that were never announced. Nor can it send its events' tokens, which may be hundreds.
So an event that finishes a stream has an `id`, a token for all that has been announced. It comes before the data: at first it came after, and a client that was cut off between the two lost its place.
