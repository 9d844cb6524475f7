# Sharing AIS out by water

**Problem.** Every craft in range hears the same AIS. Up to 0.6.0 feeds claimed each report ([how](shared-ais.md)), with witnesses, sides and holds, so that
it counted once. That cannot be exact in a partition ([why](ais-that-counts-twice.md)), and a doubled report doubled `vessels`. The claims took 180 bytes a second of
gossip for five lanes. They also put a call to the craft in the path of every row, and four of the five bugs of the last stress test were there: a feed
saved nothing on a disk with an `fsync` of 1.5 s, and never caught up over a round trip of 0.7 s.

Once batches say what they watched, a doubled report comes with doubled watching, and the density stands. So exactness of counts buys nothing. What is left to solve is
cost (24 receivers that all send made 152 pieces for 39 in the prototype), and bias (poor receivers thin the traffic: 0.85 to 0.92 of the truth).

The rules are at the top of `feeder/ownership.py`, `hearing.py` and `vigil.py`. The first two are pure, and were tried offline before anything was built on them.

## The choices

**What a receiver hears.** The prototype watched every square that it had ever had a report from. That is wrong for a craft that moves. Forgetting such squares soon is wrong too: water
is then watched *because* a vessel is in it, and sparse traffic reads high. A plain disc is unbiased, but claims the water behind a headland, and would make a neighbour skip reports that only it
can hear. So there are two kinds of square. *Assumed* ones, within a reach that is learned for each of 16 bearings, give the watched time. Only *heard* ones make another feed skip a report.

Lanes for an hour, three seeds, `vessels` over the truth. Receivers hear 70 to 95%, fade at an unknown range, and have a shadow of 45 degrees. Roamers go 15 m/s and hear 4 to 8 km.
Sparse lanes have 4 to 8 vessels an hour. Each line adds one change to the one above, except where it says otherwise.

| | 6 stand | 12 roam | 4 roam | 4 roam, sparse |
|---|---|---|---|---|
| Grades from the gaps between reports | 0.93 to 1.02 | | 0.92 to 0.98 | 1.11 to 1.30 |
| A vessel that goes out of hearing counts against its last square | 0.96 to 1.02 | 0.92 to 0.96 | 0.92 to 0.98 | 1.11 to 1.30 |
| Not kept: one reach on all bearings for a craft that has moved | the same | 0.90 to 0.94 | 0.89 to 0.93 | 1.01 to 1.14 |
| That only until it has 1,500 reports | the same | 0.92 to 0.95 | 0.92 to 0.97 | 1.02 to 1.15 |
| The reach holds 99% of followed reports, not 97%. 98% was kept | the same | 0.91 to 0.94 | 0.91 to 0.96 | 0.99 to 1.06 |

Four grades of hearing against two left the error alone, and raised the share of reports that are learned from 0.78 to 0.93. Evidence that fades over 700 m, not 2 km, changed nothing but
a tenth more changes of owner. Roamers read some 6% low, and that is not mended. The likely cause is squares at the edge of a reach or a shadow, where a vessel is lost and its last seconds with it.

In a cold start of 24 roamers, barely heard squares got high grades from the receiver's overall share, and their owners saw 0.86 of the traffic. Grading a square for 0.6 of that share until it has its own evidence, and
crediting a vessel's first report with what is usually missed, took the first 110 s from 0.89 to 0.92 up to 0.90 to 0.94, with a quarter fewer rows sent. On three fresh seeds six that stand then gave 0.98 to 1.00, four that roam 0.87 to 0.96, and
those in sparse traffic 0.98 to 1.12. Letting a feed give up at once a square that it took at once changed nothing.

**No announcement.** The prototype announced a square one step before it took it, or else all receivers took each new square together (1.22 of the truth). Here a feed keeps what it hears, so it can
wait first and send later. The same wait serves for a silent owner and a poorer one. Waits are spread exponentially, as timers for feedback in multicast are, so about e feeds act before the first one's news arrives.
Two first tries failed, in a test with 100 feeds. Waits from a CRC of the name came in clumps, since a CRC is linear: 23 feeds took one owner's water. And taking any unclaimed square at once let all 100 take the
same assumed water when they first revised their reach. Only a report from such a square is urgent.

**Vouching.** "The owner is alive and has the square" does not prove that it covered a report of 40 s ago: it may have rebooted meanwhile. So an owner states for how long it has listened, in one byte. And a craft's
batches may be its radar's while its AIS feed is dead, so a report is dropped only once the owner has run for a further minute. A kept report for which nobody vouches makes its feed *take* the square, and not merely send
the report, because that is what tells the other hundred feeds that hold it not to.

**Liveness without clocks.** The craft's call only reads bodies. The feed sees an owner's count of batches rise, by its own uptime.

**One craft for a live source.** Rows used to be shared out by sector. One feed would then be several owners, and see itself as a neighbour; and a radar's disc cannot be cut into sectors.

**Time.** A feed runs on uptime. A first design weighed rows by their arrival too, which is immune to clocks and stalls, but a log that is replayed fast then weighs nothing. Rows are weighed by their own
times, and the watch gains whatever those run ahead of the uptime. Rows that a stalled link held up must also be given their true ages. With the age of their arrival, the craft dated all parts of the burst's watch alike, and
united them: 28 vessels for 20.

## The price

`benchmarks/shared_ais_model.py` runs the real rules and learners with no network. New York, six receivers that stand, one day from cold, and the next day's velocities; three days:

| | Nats | Rows, of those that any receiver heard | Bytes a second, whole fleet |
|---|---|---|---|
| Claims, without their faults | -4.37, -4.14, -4.17 | 1 | 3.2, and 3.2 for the claims |
| Owned water | -4.34, -4.14, -4.14 | 0.85, 0.80, 0.76 | 6.8 |

So a fifth of the reports are not learned from, and that costs nothing in velocities, where the prototype lost 0.08 nats. Claims learned from fewer rows than they counted, since a row whose vessel another craft
followed was only counted. Vessel time by square is 0.88 to 1.01 of the truth in all, and errs by 13 to 19% (17% under claims, and 28% in the prototype).
Those figures are from before the last change to the grades, above.

`benchmarks/shared_ais.py --phase 110` ran 24 real craft whose receivers roam and overlap, from a cold start, once, on a machine that was far overloaded, and also before that change. `vessels` over the truth, at the end of each phase:

| | All time | Now | Rows, of those heard |
|---|---|---|---|
| The first 110 s | 0.84 | 0.86 | 2.7 |
| A partition into halves | 0.91 | 0.94 | 3.1 |
| A third reboot | 0.92 | 0.93 | 2.8 |
| Nine clocks step, by up to a day | 0.94 | 0.95 | 2.4 |

A second run, with the final rules, `--phase 75 --seed 1`, gave 0.80, 0.88, 0.90 and 0.90 for all time, and 0.84, 0.89, 0.94 and 0.94 now.

So the first three minutes miss the aim of 10%, and the change to the grades showed no gain on real craft. Feeds that start together all own all that they hear until news of the others comes, poor squares too. The bytes of such a fleet on a radio were not measured. Offline, 24 roamers changed about ten squares a second.

## Keeping up

The feed used to commit in its event loop, and ask its craft about each row. Now rows go to a spool from one thread, and another commits. Batches are cut only when fewer than two are on their way, or a full one
is ready, so a slow path gets full batches by itself, with no estimate of its speed: the estimate was the cause of the feed that never caught up. One call at a time would still be
only 20 rows a second at saves of 10 s. A first version opened up to eight feeds for a backlog; that went once a feed could have 32 calls in flight.

## The cold start

The 24 roamers above read 0.80 to 0.90. The same rules and learners, with no network, gave 0.79 to 0.81 after 75 s, so the cause was not in the craft. Each square's loss was then put down to
where its sender stood and to when. **The guess that shadows and edges were to blame was wrong:** after 200 s they cost 1.7% in all. Of the 15.5% that the first 75 s lost, 14.6 were lost in the first 30 s, when
every feed owns all that it hears, and so those seconds weigh five to eight times as much as any later ones.

A row stands for the time *before* it. So when a feed gives a square up, the time since each vessel's last report is never paid. Later on, the next owner's first row makes up for that. At a start nothing did, since
a first report was limited to the time listened. Three seeds, `vessels` over the truth after 75 s, by square:

| A vessel's first report at a start stands for | A report every 2 s | Every 10 s |
|---|---|---|
| The time listened, at most | 0.83 to 0.89 | 0.70 to 0.75 |
| That, and its second report pays what is usually missed | 0.87 to 0.92 | 0.78 to 0.84 |
| All the time listened, and its second pays for the time after its last | 0.94 to 0.99 | 0.84 to 0.91 |
| **The same, but guessed at once and corrected later** | 0.97 to 1.02 | 0.92 to 0.98 |
| With the guess for a doubted square | 1.08 to 1.13 | 1.02 to 1.07 |

Paying late fails at 10 s because many vessels are heard only once before their square is given up. Giving squares up sooner made that worse (0.69 to 0.77). A start of 60 s once read 1.28, and one of 30 s read 1.08 there.
The guess has to be repaid over several reports, or vessels that report each second read 7% high after 70 s. A fixed guess of 5 s was still wrong: a kill forgets the debt, and 20 s of such vessels read 24 for 20.
By symmetry, the time after a last report is about that before the first, so that is now the guess. It gives 0.95 to 1.00 at 2, 5 and 10 s.

**The model lost another 8%.** A track needs four rows to be told from false returns, and 6% of the rows were of vessels that a craft had heard less often before it gave their water up. AIS has no false returns,
so one row now confirms a vessel. That alone took 0.85 to 0.90 up to 0.96 to 1.00. With both losses gone, a fault of the other sign showed: published bodies read up to 17% above fine ones, because an owner's traffic and its
watched time were not reviewed together.

The rule that a vessel which goes out of hearing counts against its square now gained 0.01 at most, on five kinds of world, and is gone. One reach on all bearings stays: without it sparse traffic reads 1.15 to 1.48.

## Sparse traffic

That left the opposite bias: on lanes of 4 to 8 vessels an hour, ten minutes read a quarter high. **The guess that an unknown reach was the whole cause was wrong.** Doubled watching is harmless only if it does not depend on the
traffic, and it did. Squares change hands when a vessel is in them, and the new owner sent its last minute again. `vessels` over the truth, as the mean of four to eight seeds; the last column is of one to three:

| | 12 roam, sparse | 6 stand, sparse | 24 roam, busy, first 75 s |
|---|---|---|---|
| Before | 1.28 | 1.41 | 0.96 |
| A: one reach on all bearings at first, also for a craft that stands | 1.23 | 1.21 | 0.96 |
| B: an owner that is relieved still vouches for the time before | 1.19 | 1.26 | 0.96 |
| A and B | 1.14 | 1.08 | 0.95 |
| **A and B, and a square is held for 30 s only if nobody vouched for it** | 1.09 | | 0.93 |
| Not kept: A and B, and a reach from the very first reports | 1.00 | 1.07 | 0.84 |
| Not kept: A and B, and the farthest report as the reach | 1.15 | | 0.95 |

Without the first 60 s, A and B give 0.96 to 1.03. In those, every feed owns the squares that have vessels and no others. A reach from the first reports cures that, but then all 24 watch their shadows too.
So about 9% is left, and the worst of six seeds had 21%.

The start had one more fault. A vessel that was first heard within 30 s was taken to have been there all along, although others had reported fifteen times by then. On a lane of 20 that added 1.2% to the first 70 s, and a run on
real craft read 6.7% high. The window is now six usual intervals. The other part of that error is the body's: it states a piece's traffic in steps of 4.4%, and its times in whole seconds.

### Bearings after 300 reports

Those rules seemed to cost busy traffic 4% on real craft. By square, with no model, undoing all of them gained only 0.4%. With real learners, the fine bodies agreed with that, and the *published* ones did not.
These are 24 roamers on seed 41 after 75 s, with no network:

| | Fine bodies | Published |
|---|---|---|
| All rules | 0.94 | 0.86 |
| Without B, the shorter hold, or the window of six intervals, each in turn | 0.94 | 0.86 |
| Without A | 0.94 | 0.90 |
| **A for 300 reports, not 1,500** | 0.95 | 0.90 |

On three more seeds that gains 0.004 to 0.025 at 75 s, and under 0.01 after a partition, where 0.01 to 0.02 is still lost to the other rules. So only a part of the 4% is traced.
Published bodies read up to 6% below fine ones in these first minutes, with or without the rules. They then lack a fifth of the cells, but the cause is not proved.

Sparse traffic after ten minutes, on six to eight fresh seeds from 116101:

| | 1,500 | 300 |
|---|---|---|
| 12 roam | 1.08 (0.99 to 1.19) | 1.03 (0.95 to 1.13) |
| 6 stand | 1.05 | 1.06 |
| 4 roam | 1.00 | 1.06 |
| 4 roam, after 40 minutes | 0.99 | 1.01 |

So four roamers pay for what twelve gain. Revising the reach at each of the first reports changed nothing more.

## One log, and not two

The spool was a log of its own, with checksums, numbered files and a place in them that the database kept. The objections to SQLite were the wear of a commit for each datagram, and that a commit waits behind
another's `fsync`. Pages of 512 bytes answer the first. For the second, commits do not sync at all, and another thread syncs the write-ahead log before a call goes out. A row that is heard during a checkpoint, every 8 MB, waits in memory.
At 20 datagrams a second a feed writes 44 kB/s, by the kernel's count, and 0.6.0 wrote 111.

## A thin link, and slow saves

With 32 calls in flight, a backlog on 128 kbit/s never drained: 2,373 rows of 9,014 were saved. The calls shared the link, came out of order, were refused for that, and were sent again. The sensor now widens its window only while a call
takes under twice as long as one alone, and a second. All 9,014 are saved. A fixed window cannot serve, since slow saves need a wide one.

Saves of 10 s had only been tried on a scripted craft. Three real ones, with 2.5 s of delay between them and an `fsync` of 2 s at the feed, saved only 40 of 150 rows a second. A craft refuses a call that has
queued for 2 s, and the sensor then repeated only a feed's first call, so each save covered one batch of it. Reading the backlog in larger parts, and pacing by first replies alone, changed nothing by themselves. Repeating every call that
had queued does: the feed stays 20 to 40 s behind, and all 27,222 rows count once. Where the *craft's* `fsync` takes 1.7 s, saves take 12 to 19 s and it refuses calls outright. Before that last change, 60 rows a second fell two minutes behind there.
With it, and an `fsync` of 2 s at both the craft and the feed, 60 rows a second stay about 20 s behind, and 150 stay 25 to 45 s behind.

## A radar's trial

A radar whose velocities were wrong had its first 15 to 40 s sent, which is how long positions take to show it. Holding rows in the reader's memory would lose them in a kill. So they go to the spool at once, which is not read past
them until the verdict, and a bad one strikes them out there. A wrong radar also states no watch now: before, it said that it saw empty water. AIS on the same source waits too.

## A radar beside AIS

One run in ten read 18.8 vessels for 12. Replaying the feed's batches into one learner showed that every fine body was right, and that published ones read up to 43. A piece's shares of radar and AIS were restated only with
a pulse, every 32 s, while its stays were restated with every review. The trial only made that visible, since it sends 20 s of one sensor at once. The shares now go with each review, like the rest that exposure divides.

## Two feeds of one radar

They knew each other by their key, or by the fleet that they had met. With two keys and no craft met yet, both sent. Deciding later, in the backlog, would be exact, but a run that inherits it cannot know who else ran then.
A feed that has never met a craft is now taken to be of any fleet. So a radar that serves two fleets gives the second nothing until both feeds have met theirs, once. The feed says so.

## A discard, and a clock that is lost

After a reboot that loses the time, a backlog's ages are only the least possible, and its rows passed for later than a discard. Comparing the old wall clocks fails on a board that boots to the same date every time: it would discard
every later backlog. Sending the last generation that the feed knew would discard good rows too. So a batch names the boot in which it was heard, and the craft dates each discard by the uptime of every such boot that it knows,
its own included. No wall clock is used. A feed on another machine that has sent nothing since its craft started is still dated by wall clocks.

## Where it stands

All of this is of 095cdd5, in single runs on three busy cores.

`benchmarks/shared_ais.py --phase 75` runs 24 real craft whose receivers roam. These are `vessels` over the truth, for all time and now, on three fresh seeds:

| | Seed 41 | 42 | 43 | 41, before the rules for sparse traffic |
|---|---|---|---|---|
| The first 75 s | 1.01, 1.00 | 1.00, 0.98 | 1.00, 0.99 | 1.00, 0.99 |
| A partition | 0.95, 0.94 | 0.97, 0.96 | 0.94, 0.92 | 0.99, 0.98 |
| Reboots | 0.93, 0.92 | 0.98, 0.98 | 0.95, 0.92 | 0.98, 0.96 |
| Clock steps | 0.93, 0.91 | 0.99, 1.00 | 0.95, 0.93 | 0.98, 0.95 |

All are within 10%, but **those rules cost busy traffic about 4%.** They also save a fifth of the rows. A part of that has [since been traced and mended](#bearings-after-300-reports).

On New York, before those rules, owned water scored -4.346, -4.122 and -4.193 nats, and emulated claims -4.366, -4.130 and -4.145. So the price was 0.007 in the mean and 0.048 on the worst day, for an aim of 0.05.

All 46 outside scripts of the groups `feed` and `found` pass. So does `ais_restart_doubles`, whose worst reading is 3.9% high, for a bound of 4.3. With round trips of 2 s over TLS a feed once never met its craft, since a first reply takes
three and the greeting had 5 s. It now has 8.

One script's first read had taken over 6 s at a craft under `faketime`. Stale bytecode was the first guess, and wrong. By default that library makes a wait for Python's global lock spin, so two threads on one core starve each other: a loop
of 0.2 s took 169. With `FAKETIME_FORCE_MONOTONIC_FIX=0` it takes 0.2, and the script reads at that craft again. The slow read itself did not come back in three tries, so this cause is likely and not proved.

The outside inputs pass, as do the cards of exFAT and btrfs. One test needs canboat, and was skipped. `duty_cycle.py` must save 270 of 300 batches. As written, with craft that are not told of their radio, it saves 29.
With `--radio-kbit 214 --duty 2.8` it saves 261, and 272 after a later change to the radios.

Of 202 variants of five samples, as spreadsheets save them, one kind was misread: an MMSI in the cell after a logged time became its fraction of a second. That is mended.

## The size

The aim was 1,000 lines fewer than in 0.6.0. **It is missed: there are 834 fewer.** The count is `wc -l` of whole files, on both sides:

| | Files | Lines |
|---|---|---|
| 0.6.0 | The fifteen of `sensors/` that became `feeder/` | 2,301 |
| | In `node/`: `fed/`, `api/{files,sharing,sides,vessels}.py`, `storage/marks.py` and `ages.py` | 1,363 |
| Now | `feeder/` | 2,665 |
| | In `node/`: `api/water.py` and `reading/water.py` | 165 |

Readers, the command, and lines in shared files are left out on both sides. About 50 such lines are new, for `/v1/counted` and for dating a discard.

No rule of any size was found that gains nothing. The lines below are estimates, and only the prices with figures were measured.

| Dropping | Lines | Price |
|---|---|---|
| The search for rows that 0.5.0 read otherwise | 80 | Those files count twice. A blunt refusal saves 60, and stops a daily export |
| Tokens for old ledgers' batches | 30 | A restore loses their rows with no word |
| The interval from rows saved before | 20 | Files of a minute, with a report every three, give a third of their vessels |
| Awaiting an owner's word after a kill | 13 | Each kill sends all kept reports again |
| The fleet that a feed last met | 8 | A radar's second fleet gets no rows while a craft is away at the start |
| Remembering a craft's `--max-rows` | 7 | Every full batch is rejected, and narrows the window to one |
| Hysteresis, or the doubt of a new square | 4 each | A fifth more rows among 24 receivers, and 1.13 for 1.09 in sparse traffic |
| Mending a first report's guess | 2 | A busy start reads 0.79 for 0.92 |
| A reach for each bearing | 10 | Busy traffic reads 0.94 for 0.97 |

The aim needs nearly all of them, so none was dropped.
