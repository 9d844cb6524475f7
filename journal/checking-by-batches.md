# A checker that goes by batches

## The problem

Thousands of storms passed on 0.6.0, and yet its README listed six ways to lose or double a saved batch. All six were
found by reading, and none by a storm. Two things hid them.

- **The storms were told what the protocol could survive.** A budget allowed two bad disks among each stream's keepers, and fewer
  than any two quorums share. To spend it, the storm read terms and voters.
- **The checker followed the protocol's own names.** It went by streams, epochs and positions. So each scenario beyond the budget
  needed a subclass that forgave something: there were five, such as `RoundsMayBeFinishedEarly`.

A checker of that kind also dies with the protocol. [Chained boots](chained-boots.md) needed one first, that could fail the old core
and judge the new.

## What it sees

| Question | Options | Chosen |
|---|---|---|
| What does a sum hold? | A count and a checksum; or the list of its batches | The list. A double shows in the step that makes it, and the message names the batch. Only a year of boots uses a count and a sum, since lists would grow |
| Which disk has a batch? | Decode the ledger; or search the committed bytes | Search. A batch is eight bytes with a fixed prefix, which no format hides unless it compresses. The log of what was heard does, so an answer that went out also counts as on that disk |
| Does a disk that erased a batch still "have" it? | Search at the end; or remember all that it was ever given | Remember. Else a rule that drops a history would excuse itself |
| When is a craft read? | By readers; or after every step | Both. Readers alone miss states that last milliseconds. But a real read makes the craft write, so reading at every step would hide a missing write |
| When must rows be on the map? | With at most two bad disks; or whenever every piece returns | Both. A batch's pieces are taken to be on the first three disks that had it |

Sets of batches are integers, so the checks after every step take about 5% of a storm's time. The core takes the rest: a storm is about 2 s of one core.

The checker looks inside the core in one place. It excuses the batches of a head that is set aside for want of a page, after three
or more bad disks. That is a stated limit.

## On the core of 0.6.0

Seeds 0 to 399, at 842c746 with the fault `fork` added, and without lulls. A sensor answers `absent` as it then had to.

| Bad disks | Storms | A batch lost, or named and lacking | A token's read went backwards | No progress in 30 s |
|---|---|---|---|---|
| None | 100 | 0 | 0 | 12 |
| At most two | 100 | 0 | 0 | 11 |
| Any number | 200 | 5 | 2 | 33 |

So 0.6.0 kept its promise of safety for two bad disks, and broke the new one in 3.5% of storms, with as few as five. No storm made it double a batch.
Of the 56 stalls, 31 name "the keepers of stream" among what is awaited, also without any bad disk. The new storms retire craft
and move folders together, and shut nobody out, which the old ones did not dare.

With lulls, seeds 0 to 119, 47 failed, 31 of them in a lull: some batch stayed pending, or craft differed, among craft that links joined.

A wrong guess: I expected a fault that forks a history on purpose to raise the share of losses. It did not: 7 of about 215 storms before, and 7 of
200 after. 0.6.0 survives a plain fork by making a new stream.

## On chained boots

The first twelve storms passed. These came later, in this order.

| Found by | Bad disks | What went wrong |
|---|---|---|
| Scenarios | All | A backup of a running fleet has coarse heads. With every fine body gone, they never settled, and a fork stayed in `other` for an hour |
| Seed 646 | 42 | A read raised an exception for a missing page |
| Seed 686 | 22 | A keeper never fetched the pages of a head that it held, so a roll call waited for ever |
| Seed 612 | 0 | `finished` named the boot of a craft that had stood in for a retired one, without its batch |
| Seed 622 | 52 | A retired craft never asked an heir again. An heir that only rebooted no longer showed the hand-over |
| Seed 1121 | 2 | **Saved on two disks:** a retired craft handed over a head that it had only in memory, and counted as a disk |
| Seed 1243 | 25 | A lost page was never given up while a retired craft had not been shut out |
| Seed 1244 | 0 | On calm radios a save took over 5 s, since its retry went by round trips that were 30 s old |
| Seed 1673 | 2 | **A read went backwards:** a head was dropped for one that contained it, but was itself set aside |
| Seed 2086 | 19 | A craft with one neighbour never asked it again, once it had acknowledged and lost its disk |
| Seed 1960 | 0 | Rows stayed off the map: each of two heads had guests of the other, and one had a page |
| Seed 2369 | 0 | `unknown` was said for a page that had only not been fetched yet, so a sensor dropped its batch |

Seeds move with every change, so these name the finding and replay nothing today. Six of the twelve came from pages, which the prototype's model
had left out. The first 200 storms, with the real window of 48 boots, found none of them. Two thirds of storms now have a window of 8 or 3 boots.

Three faults are open. Each has shown once or twice, in over 2,000 storms. Two running copies each mended a fork, and the two results could not be mended
again, so rows stayed in `other` after only two bad disks. Seven bad disks did the same, although every piece was left. And on radios, after 18 bad disks, a fresh save waited over 10 s behind two mends.
And after 62, a call stayed `pending` for ever, since only a head whose page was lost held it. It should get `unknown`.

Three alarms were the checker's own:

- It demanded that a craft's count never fall, even while the craft refused reads.
- It took a settled head with coarse parts for an unsettled one. After three bad disks that is the best that exists.
- A sensor with one call in flight and 100 batches waiting missed the 30 s on radios. A save there now takes a beat, by design, so such a sensor
  saves about four batches a second, where 0.6.0 hurried to 25 or more. When the faults end, sensors now open their window of 32 calls.

## Limits that were raised

A second reader compared the tests with those of 0.6.0. Eight excuses were wider than the promises, and were narrowed. These stay:

| Limit | Was | Is | Why |
|---|---|---|---|
| A backlog of 50 on radios, one call at a time | 2 s | 16 s; still 2 s with 32 calls in flight | One save covers all that wait, and never adds frames to hurry. The interface allows a reply ten seconds on a slow radio |
| Any answer on radios | 2.5 s | 10 s; still 2.5 s on direct links | The same ten seconds |
| A fresh save on radios, after three or more bad disks | No such storm | 10 s; still 5 s otherwise | The same. A mend is saved first, and carries whole heads |

A sixth of the storms keep only eight pieces on a disk. Those demand exact counts and progress, but no whole map.

## A year of boots

The first version flew for 1.4 simulated seconds at a time. After twelve days a ledger held 900 heads, and a day took 18 s of CPU in place of 1.
A keeper lets a head go only after a checkpoint, and no flight was long enough. Real flights are, and a craft that only ever crashes
frees all at its first longer run. Flights now last 5 s.

`python benchmarks/years.py boots --days 365`: six craft that boot 18 times a day, a third off, a partition a day, and a seventh gone for good.
The largest of any craft, with bodies of 200 bytes:

| Day | Entries in `version`, and in a token | Ledger | Memory |
|---|---|---|---|
| 36 | 7 | 289 kB | 620 kB |
| 180 | 7 | 600 kB | 1,004 kB |
| 360 | 7 | 989 kB | 1,441 kB |

Every batch was counted once. `version`, tokens and the checkpoint are flat. The ledger is not: pages add 2.2 kB a day, since in a fleet this small each
craft keeps those of all. They stop at 512 pages a craft, after about two and a half years. The test shrinks those limits, so that two days reach
them, and then allows no growth beyond a tenth.

## What the new core costs

`benchmarks/air_model.py` and `radio_model.py`, 300 craft, seed 1, single runs. The radio figures also include this release's new body; with it alone, `steady` took 72.

| The busiest channel or craft | 0.6.0 | Chained boots |
|---|---|---|
| Radios, `steady`, kbit/s | 71 | 71 |
| The same, a save's p99, ms | 540 | 288 |
| `steady --off`, kbit/s | 152 | 140 |
| `heal`, seconds until all agree | 11 | 10 |
| Direct links, kbit/s | 53.8 | 54.8 |
| The same, the median craft | 48.8 | 50.3 |

The first run took 92 kbit/s, since keepers were sent fine pieces. With coarse ones it crashed: the model's difference between two coarse bodies
is empty for 63% of young steps, and a keeper took that for no change. The toy could not have shown it, and now has such differences too.

## The scenarios

The old ones named keepers by their term, and lost messages by kind. The new ones choose the keepers by a partition, and strike at the moment when
one, two or three disks have a batch, or at its reply. That covers every window that a lost kind of message held open, and names no message.
