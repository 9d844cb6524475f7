# Old rows on a live road

## The problem

[A recording is a file](one-road-for-recordings.md), and the live road recognised no row. So three kinds of rows counted twice, with exit 0: a file's rows that were replayed by UDP or TCP,
the first rows of `tail -f` if another ledger had followed that log, and a live radar's log that another ledger fed.

## The rule

A fleet keeps no rows, but only hours and water. So a feeder can know only that a row *may* have been sent, and must choose which rows to doubt. The rules are at the top of `feeder/replays.py`.

| Doubt a live row | Verdict |
|---|---|
| Whenever anything covers it | Every second sensor would be silenced |
| If it is late, and any sensor covers it | Live rows are dated by their age. So a sensor whose clock is a minute slow lies in its own watch for ever |
| If it is older than the feeder, and any sensor covers it | The same sensor would lose that minute at each restart |
| **If it is late and a file covers it; or if it was waiting in a new pipe, and a live sensor has watched there since** | Chosen |

"Since" is needed, because the earlier feeder dated those rows by their arrival, and its last half minute may not be reviewed yet.

A doubted row is not dropped. It goes to a table, and the feeder names that. A second sensor with a right clock has no late rows, so it asks nothing and loses nothing.
One with a wrong clock makes one small call with each batch, and asks every 20 s when the fleet's files begin and end.

**A radar's log.** The craft now also show live radars. To refuse every log in their hours and water would refuse each neighbour's radar too.
A radar's water holds its own rows, so a file is taken for its log only if nine in ten of the file's rows of those hours lie in that water.

## What failed

- The ledger's first answer went by the seconds that its batches had watched, and found two rows of five. A file of one scan watches only its last second. It now goes by the hours of each batch's rows.
- A replay of another ledger's file found nothing. We blamed the craft's review, and made a late row wait while a file has the turn there. That gap is real, but the cause was another:
  the rows lay where the file's sectors meet, between the craft's rounded outlines. A feeder now also asks about four places 100 m around each row.
- A replay in step, a line at a time, sent its last rows again. The reader moved a repeated tag's time on by the arrival, so they lay a second past the file's end. Such a time now holds for 5 s.
- We had hoped to delete the pipe's own rules. They know a text exactly, and so send just the rest, where this rule can only set rows aside. So they stay, and the source grew.

## What no feeder can tell

- A second sensor's rows are set aside, or its log is refused, if they lie wholly in another's hours and water. The fleet then has the same sums as for a true repeat. `--as-new` says which it is.
- The craft do not show what another ledger has yet to send, nor a live sensor under the dates of its own wrong clock. The feeder then gets the same answers as for new rows.

## A file with no vessel twice

Such a file is one scan, and watches only its last second. Its earlier rows came with no watch, so the craft showed nothing of them, and another ledger's replay sent them again.
Each of its batches now has a part of that second, and a file's stay reaches back to its batch's first row. The stay is as light as before.

To watch the whole span would have been simpler. But a list of last known positions spans hours, and would then outweigh hours of real traffic.

## The rows of an outage

Rows at rest within a file's outage came with no watch either. Their batches now state a ten-thousandth of a second, in a box about those rows.
In the file's own water, that stay would join its neighbour and blur its hours. Under a source of its own, it doubled the margins, with the cause `guessed_watch`.
With the box, two invented files kept their counts and margins for now and for all time, and one hour's count moved by 3%.

We believed that a single row long after all others got no watch, and so counted again in another ledger's replay. The code did leave out a lone row in a file's last stretch, if that was unwatched.
But that stretch is always watched. Every outage ends a scan before the row that ends it, a scan is longer than nothing, and the last stretch ends after the last row. So the exception could not be reached, and is deleted.
In 204 invented files, with gaps from 400 s to three days, the craft knew the lone row's hours each time. A replay at real craft sets that row aside.
