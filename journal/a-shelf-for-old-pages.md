# A shelf for old pages

## The problem, and how we knew

A craft that is no ward deleted its spare pages beyond a month's worth. Of 980 fresh storms, 7 then failed for want of a page, all of them among the half in which that cap is drawn small.
In five, the fleet had been restored from backups of mixed ages. A disk came back with a late head, but had deleted the pages that explain it. Its batches were never counted, and that craft refused reads for good (K2).
In two, a craft that had fallen behind met only neighbours that had deleted the pages since. One of those had no bad disk.

[Pages cannot be bounded](what-a-disk-awaits.md#what-cannot-be-had), so the only question was who keeps them. We had refused "every craft", since that is 43 MB a year among 300.
But that is dear only in the ledger, which a craft holds in memory and rereads at each transaction.

## Options

| Option | Verdict |
|---|---|
| Keep spare pages until every craft has been heard since | An old backup still lacks them. With one craft gone, the ledger grows by the 43 MB |
| Keep the pages around each absence | Bounded. It does nothing for K2, and a craft would have to take a link on trust across the gap |
| Let the craft that is behind refuse reads, as in 0.7.0 | The storms would pass, and users would be worse off |
| Pass on the heads at which reads stand | It helps only if no craft of the group has gone on |
| **Move the pages to a file of their own** | Chosen. Memory and the ledger are as before |

Only the last was built.

The core asks the *shelf* as it would a neighbour, and never waits for it. It says that it lacks a page only once the shelf has answered.
A page is checked against its name, so the file needs no twin or parity. A new craft fetches the newest pages first, and all older ones at the same leisurely pace, which pauses on a busy radio.
Its ledger notes where it has got to.

## Costs

By calculation, among 300 craft that boot 18 times a day, each disk grows by about 55 MB a year, for 1.2. Among 16 it is 3 MB, after the first year and a half.
A new craft among those 300 fetches a year of pages in under two hours on direct links. On a radio it takes about a day of flight, at under 1 kB/s. It answers and saves meanwhile.
A disk with less than 128 MiB free shelves nothing, and fetches no old pages. At first it fetched them in vain at every boot, as an independent model saw by reading.

## What is left

Gossip does not wait for pages. So a head can still cross a link that is cut just then, or that works only one way, and a backup can be taken before its craft has fetched them.
An independent model also showed that a shelf which is lost under a running craft can keep a hole. `Shelf.put` should forget what it knows of the page before, which reshuffles the storms.
`tests/replication/test_open_bugs.py` shows all three.

Release 0.9.0 closed all three: it takes [no head without its pages](no-head-without-its-pages.md), and the core reads the shelf directly.
