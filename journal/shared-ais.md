# Counting a vessel once when many craft hear it

**Problem.** AIS is a broadcast. With the documented set-up on every craft, each report was counted by each craft
in range. The counts were ten times too high, and the margins too tight.

Constraints: craft cannot reach one another's API, a saved row is never taken back, clocks need not agree, and every
byte a second that all craft publish costs about 14 kbit/s on the busiest channel.

| Design | Why not, or why |
|---|---|
| Readers down-weight streams that cover the same water | The counts stay tenfold, and two radars over one lane look the same as one AIS heard twice |
| Each craft owns the water of its cells, or the MMSIs that hash to it | Free on the radio, but loses every vessel that its owner cannot hear |
| A card lists the vessels that its craft counts (0.3.0) | Nearly free. But a claim says nothing of what its craft heard: 18% of the rows were lost when receivers missed a fifth, and a restart doubled up to 55 s |
| Claims with spans of time | A gap is known only by a vessel's usual interval, which changes as it turns. Each miss costs bytes, and the spans need one clock |
| A digest of each vessel's rows | Equal only if both heard exactly the same, which is rare |
| **A card names each report that its craft counts** | One rule: a row is dropped only on word that this very report is in a batch |

Only 0.3.0's and the last were built. Naming every report sounds too dear, but AIS has 4,500 slots a minute, whatever the
fleet's size. At five bytes that is 375 bytes a second in all.

## The choices within it

The rules are at the top of `node/api/sharing.py`.

- **Five bytes.** With four, a full channel would take one report in a million for another.
- **An age beside the hash.** A moored vessel repeats a report bit for bit after a minute or three. Ages need no common clock.
  What a card shows at first sight is ignored, since its age is unknown.
- **Ask, and keep cards short.** A card shows 8 s of notices. A craft that returns offers its backlog, and whoever counted
  it says so again. Keeping a minute on each card would make it 24 kB, and still not cover a longer outage.
- **Witnesses.** In a rolling restart, the craft that counted a backlog is the next to go down, and forgets. So the first
  three living craft remember too.
- **The first craft does not wait.** No other can have counted a report that is a second old. So most rows are as fresh as
  with one receiver, and cost five bytes and not ten.
- **Notices are opaque to replication,** and travel as the card's other notes do. The step for vessels is gone.

## Measured

`python benchmarks/shared_ais.py --craft 5 --receivers 4`: real craft on loopback, each with its own `feed`. For 90 s, 192
vessels in eight lanes are broadcast to all, and 24 in a ninth to the last alone: 72 reports a second, a full channel.
Single runs on a busy machine.

| Release | Case | Heard | Counted | Patterns, of 9 | Vessels, of 216 | Bytes a second to the last craft |
|---|---|---|---|---|---|---|
| 0.3.0 | All hear all | 6,480 | 6,480 | 9 | | 1,017 |
| 0.3.0 | Each misses 20% | 6,320 | 5,187 | 9 | | 1,036 |
| 0.4.0 | One receiver | 6,480 | 6,480 | 9 | 225 | 1,010 |
| 0.4.0 | All hear all | 6,480 | 6,480 | 9 | 225 | 1,479 |
| 0.4.0 | Each misses 20% | 6,320 | 6,320 | 9 | 225 | 1,749 |
| 0.4.0 | Each misses 40% | 6,062 | 6,062 | 2 | 212 | 1,821 |
| 0.4.0 | The first craft and its feed killed at 30 s | 6,480 | 6,480 | 9 | 241 | 1,647 |
| 0.6.0 | One receiver | 6,480 | 6,480 | 9 | 216 | 1,555 |
| 0.6.0 | All hear all | 6,480 | 6,480 | 9 | 216 | 1,669 |
| 0.6.0 | Each misses 20% | 6,320 | 6,320 | 9 | 215 | 2,003 |
| 0.6.0 | Each misses 40% | 6,034 | 6,034 | 9 | 213 | 2,036 |
| 0.6.0 | The first craft and its feed killed at 30 s | 6,480 | 6,544 | 9 | 241 | 1,892 |

A mark had five bytes in 0.4.0, and has seven in 0.6.0. With ten receivers that miss 40%, 6,181 of 6,193 were counted, and the other 12 were on the last feed's disk when it was stopped.

Six restarts of the counting craft doubled 1.1, 0, 0, 0, 1.0 and 0 s of traffic.

`python benchmarks/shared_ais_air.py`: the same rules on 300 modelled radios of 5 km, a day old, beside full traffic.
Every report was counted once in each run. The first four rows are of five-byte marks, and the last two of 0.6.0, whose other traffic differs too.

| Feeds | Reports a second | Busiest channel, kbit/s | A row's wait, p50 and p99 |
|---|---|---|---|
| None | | 101 | |
| 10 that hear all | 25 | 112 | 0.5 s, 1 s |
| 10 that hear all | 75 | 114 | 0.5 s, 1 s |
| 300 that hear 20 km, and miss 20% | 25 | 137 | 16 s, 26 s |
| 0.6.0: 10 that hear all | 75 | 94 | 0.5 s, 1 s |
| 0.6.0: 300 that hear 20 km, and miss 20% | 25 | 119 | 18 s, 27 s |

With 300 feeds, a craft waits 2.5 s longer for each doubling of its rank. With 1.25 s it was 148 kbit/s, and 13 and 18 s.
With 3.75 s it was 138 kbit/s, and 19 and 34 s. The other runs on this page had 1.25 s, which matters only for rows that the first craft misses.

## Wrong guesses

- **That a right count makes a right map.** A row weighs the time since its track's last. So a second craft that got every
  fifth row of a vessel added the whole vessel again: 395 vessels for 216. Such rows now have a reserved track, and are
  only counted. A row is taken for one if a row of its vessel was left to others within 30 to 60 s, and others still count.
  Without that last condition a takeover learned nothing for 45 s, and showed 154 vessels.
- **That order does not matter.** Fresh rows overtook offered ones, and both were weighed by the wrong gap: 261 vessels.
- **That a few stray rows are harmless.** Ten lone rows in a second stream joined eight parallel lanes into one pattern.
  So a vessel's first row is only counted too, while others count. That mends a loss of 20%, and not one of 40%.
- **That 150 offers a second suffice.** A source on the internet can be faster than a channel, and never caught up.

## Not solved

- Where every craft has a feed, most notices name one or two reports, and craft of nearly equal rank offer the same ones.
- What is heard while the first craft's receiver is deaf for under two minutes is learned by the next, and its gap is
  weighed by the first as well.

## Knowing a report without its age

Ages failed in four ways: a stalled link, a paused feed, a stepped clock and a lost one. Each doubled 24 to 32 s.

| Design | Why not, or why |
|---|---|
| Better time stamps | None tells how long TCP held a line back |
| The stream's own times | Many have none, and two receivers' clocks may disagree |
| **A vessel under way is known by its mark alone** | It never says the same twice. If a feed does hear it twice, as from a frozen GPS, the second goes by age |
| **A vessel at rest is dated by the nearest report under way that the craft knows** | Reports arrive in order, however late |

A mark is now matched against 100,000 others and not 4,500, so it has seven bytes. Ages are by uptime, and by the wall clock only across a reboot.
On real craft, a stall of 50 s, a step of two minutes and a lost clock each doubled nothing.

**A wrong guess:** that a new age is enough. A report that was 25 to 30 s off kept its old record, was offered under the old age,
and doubled: 9 rows of 360 in the simulation.

**Repeats without a second** had no mark, and counted at every craft. Skipping them would lose reports. They now take turns at a few marks, so all who
hear them give each mark equally often.

**The only feed** told nobody what it counted, and judged that it was alone by what it had seen since its boot. Always offering is simplest, but
drains a million rows in four hours and not four minutes. So counted reports are always named, and witnesses remember which craft have had feeds.
Only if none knows of another are offers left out. The only feed now costs 7 bytes a report, where it cost none.
That rule, and its test, had to go: a feed cannot know that it is the only one, since another may be listening while its craft is off. If the counter is then off
when that craft returns, only witnesses who were told can stop the backlog from counting twice.

## Partitions, and old backlogs

An earlier version of this page said that partitions cannot be mended. It had shown only that one side must wait, and that waiting is useless beyond what is remembered.

| Design | Why not, or why |
|---|---|
| Both sides count, and the doubles are taken back after the heal | A row is in sums that are replicated and settled. Craft would have to keep and exchange every row, which is replay |
| Only a majority counts | A harbour with most boats off would have no AIS, even with one receiver |
| The side with the lowest feed counts | Nobody could take over from a dead one |
| **A side counts if it has most craft, or all that have lately had a feed. The other holds its reports, and offers them after the heal** | Two sides cannot both qualify, unless one has a feed that the other never knew of |

At first a craft stopped at 4 s of silence, just over a heartbeat, and a cut doubled 4 to 5 s. A shorter limit would stop a bare majority for good, since its oldest heartbeat is always
nearly 3 s old. So the test is on the report: it counts once a leading side has been heard from no more than 1.6 s before it was ready. With 2 s, real craft doubled 3.05 s. Craft that share AIS beat each second, unless their batches do, so that is rarely a wait.

**A wrong guess:** that any majority may end the hold. An independent model sailed one boat across a cut of four and five: the small side now led, nobody there remembered, and 62 s doubled.
So a hold of over 20 s, or one in which a feed was just lost, ends only when a feed's craft from beyond is back, or one of the three lowest. The hold is on disk: without that, a restart after such a crossing doubled 46 s.

| When a hold ends | Why not, or why |
|---|---|
| After 20 minutes | Built first. Three boats that are out of range for an hour doubled all of it |
| Only when the backlog is full | A harbour whose boats go off for the night has no AIS on its map until morning, every night |
| Dynamic voting, in which the electorate shrinks as boats go off | Exact for both, but each boat that comes or goes needs a vote of all, on their disks and over the radios. Not built |
| **A side that lost more craft within 30 s than it kept waits for them, until its backlog is nearly full. Any other waits 20 minutes** | It never counts sooner than the first rule did. Most craft that are switched off at one stroke now cost a wait, until they are back or retired |

A craft that boots gets the last cards of all that are off, and sees them fall silent together 8 s later. A boat that crosses brings such cards too. So only craft that have seemed alive for 15 s count as lost, or as back.

**A wrong guess:** that the three lowest craft out of reach are the ones to wait for. Just after a boot that is the craft's own neighbours. The simulation booted too fast to show it, and real craft doubled 31 s.
Now only craft that have been away since the hold began can end it.

**An upgrade** is a partition in which one side knows no such rule. But a new feed holds its rows at an old craft, so feeds go first.
At an upgraded craft, an old feed's five bytes find a new one's seven.

**A million marks** are now kept, as many as a backlog holds, for 14 MB. Only the newest are objects. The rest are found by four bytes each, when a report over 20 s old is offered.

What is left is in [AIS that counts twice](ais-that-counts-twice.md).

## A vessel on AIS and radar

A target joins the AIS vessel that is within 150 m and 1.5 m/s of it, carried forward from its last report, and stays
within three times that. The gates are judgements: there was no recording with both sensors to fit them on. The target's
rows then carry the MMSI, so they are only counted while another craft follows the vessel.

## A backlog that meets a power cut

The independent check found 33 to 41 s doubled. One craft was off while its feed listened, and another
counted those reports. Then all lost power, and with it every memory of the marks.

| Who keeps the marks on disk | Result |
|---|---|
| The counting feed, in the transaction that plans their batch; it reminds a craft that has booted (0.4.0) | No window at all. But the whole backlog doubles if that one craft stays off, as a quarter of a fleet does |
| **The counting craft and the three witnesses, in their ledgers** | Any one of four suffices. The feed's table, the reminders and the boot's number are gone. Marks ride the ledger's commits, a page a second at most |

A backlog waits 10 s for them to boot. Across a reboot, marks are aged by the wall clock. If that is lost, reports at rest are
[dated by their neighbours](bugs/lost-clock-doubles-backlog.md).

## A killed feed's last half second

Reports were committed twice a second, and a kill took what had been read since. A commit for each report writes
two pages: by arithmetic 50 GB a day on a full channel. So reports are appended to a spool as they are read, with no sync, and
each commit empties it. The kernel keeps it through a kill. The two pauses that the fault test had for that half second are gone.
