# The promises, checked from the clients' record

A model that had written none of the code listed what the brief and the manual promise. It recorded every call and reply over HTTP while real craft failed under load, and judged that record with a checker that imports nothing of wakemap.
The rig and the checker began as an earlier tester's. The runs below are of 33d21218 unless they name another commit, and were on a machine that other work kept busy, so no time here is a benchmark.

**No saved batch was lost or counted twice, no read went backwards, and no past day counted a batch twice or lacked one in silence.** There are [four small finds](#finds). [The last run](#the-last-run), on the final source, added three misses of progress.

## The runs

Each member had its own network namespace, and served TLS. Sensors kept to the documented protocol, and now and then repeated saved calls, sent bad bodies, or gave a refused batch up.
Two were busier than the rest, and a quarter or more of the craft shared another's lane. Up to eight craft also sent 40 past days, half of them in shuffled order.

| Run | Faults | Calls saved | Reads | Final counts |
|---|---|---|---|---|
| 24 craft and two stations on direct links, for three minutes | Kills, SIGTERM, pauses, two kills of nearly all members, partitions, one-way and lossy links, two sides joined by one craft. A craft and a station each lost a disk, and each was restored from `wakemap backup`. A discard, a retirement, an added station, and a rolling upgrade with `wakemap upgrade` | 6,559 | 7,630 | Exact |
| 14 craft and two stations on radios, for three minutes | The same, without the joined sides, the station's backup and the added station | 3,240 | 5,938 | Exact |
| 300 craft and two stations on direct links, for 90 s at about 28 batches a second | 37 killed at once, smaller kills, pauses, joined sides, one-way links, two lost and two restored disks, a retirement and an added station | 2,622 | 9,001 | Exact |
| Six craft on radios that come to a dock | A second copy, an old disk, a station's lost disk, a discard, kills, pauses and a partition | 612 | 1,915 | Exact |
| Three shorter runs of 6 to 12 craft, two on radios | Upgrades, second copies and lost disks, with few processors | 2,176 | 5,686 | Exact |
| Nine craft of 0.8.0, upgraded three at a time | Kills, pauses and partitions, and then `wakemap keys` and a new station | 1,295 | 2,521 | Exact |
| Six craft of 0.8.0 on radios, upgraded together | The same | 777 | 1,912 | Exact |

No call was left in doubt. The radios had a short range, 300 kbit/s on each link and 3% loss, but their frames did not collide. The later release was that of `tests/later_release.py`.

The first attempts at the first two runs shared four cores with a third fleet, and were overloaded. They ended with 32 and 73 batches more than the record had as saved.
The rig had cut its stuck sensors short without recording their calls in flight, of which each had up to 32. It now records a call before it sends it, and both runs were repeated with the same seeds. The first attempts prove nothing either way.

On 9a778b1e both upgrades from 0.8.0 and two shorter runs were repeated, with 3,270 saved calls. Their counts were exact.

## The promises

The figures are the checks in the first run, unless they say otherwise. Each held in every run of the table, except where this says so.

| Promise | How it was checked | Checks |
|---|---|---|
| A saved batch is never lost, and counts once. A refused or invalid one never counts. | Each member's final batches and rows equal those of the saved calls. No read has more batches than were sent. No two calls share a place. | 26; 6,580; 7,022 |
| A save needs two other craft. | Two others were up and in reach at some time during the call. | 6,327 |
| Its rows reach the map through two bad disks, and a discard takes only what it should. | Each lane's patterns have 99% to 100.2% of its rows. `off_map`, `coarse` and `left_out` end empty. | 18 |
| Repeats are safe, and a feed is folded in order. | A saved call's repeat is never invalid. Places rise with numbers. | 798; 5,016 |
| Counts are exact for the version. | The rows of the calls that a version names are added up, where the record has all their places. | 1,803 |
| A read reflects its token. | Tokens were carried between craft and stations, and to questions about the past. | 877 |
| A craft's reads never go backwards, and have its own saved batches and its events. | Each read is compared with all that the member had answered before it was sent. | 6,388; 753 |
| Equal digests mean equal answers. | Whole replies are compared to 1e-6. **Broken once for `holding_back`**, in a first attempt. | 1,402 |
| A held map stays the same. Refusals have a cause and `Retry-After`. | From the replies. | 192; 1,784 |
| All agree within 30 s. | Every member is asked after that time. | 129, and 1,477 among 300 |
| A craft that is joined to two saves, and no call stays in doubt. | Each such call is saved within 30 s of its first attempt. | 5,572; 484 |
| A member that reaches one craft answers, and a station does so after a lost disk. | Reads from 15 s after it was joined. [Some were late](#late-replies). | 3,433; 556 |
| A quiet stream settles, and the version vector stays bounded. | `holding_back`, and the length of `version`. | 489; 26 |
| A past day counts no batch twice. | A day has four watches, of 2, 4, 8 and 16 vessels. Its `watched_s` and `vessels` must be those of some of them, each once. | 4,574, and 7,135 on radios |
| `missing` lists all that a past answer lacks, also of the days before an upgrade from 0.8.0. | It must cover the rows of the reply's version that are not among those watches. | 4,522, and 3,131 around that upgrade |
| Stations end alike, and lack only the days of bad disks and retired craft. | Final answers after `settle`, on direct links and at the dock. | 48; 72 |
| A discard takes the past. `whole=true` lacks nothing. A craft names the stations. | From the replies. | 40 and 2, on radios; 20 |
| `upgrade` refuses while a member is old, and succeeds afterwards. | Its exit codes, under load. All checks above ran across the two formats. | Once each |
| Margins hold the truth. | Lanes have a known number of vessels. Patterns were checked throughout, and gates, `at` and today's past at the end. | 17,431; 18 each |

**The checker can fail.** Thirty errors were planted in the first run's record, one at a time, and it found all thirty. They include a lost batch, a doubled row, a read that goes back, and a past day that is doubled or silently empty.

Four of its rules were corrected after they had failed. A past day's `vessels` may be 6.5% off: a sealed sum has eight steps to a doubling, which is 4.4%, and a first trial's day was 2% low with only two watches.
That bound was 5% for the table above, until two later runs had days that were 5.3% and 6% low. Their `watched_s` was exact, and that is what gives the number of batches.
A station on radios alone need not have all days within a minute.
Counts of vessels are judged by their margins, and saves by the call and not by each attempt, since that is what the manual promises. The stricter figures are still printed as notes.

## From 0.8.0

The two upgrades above followed only the changelog and the manual. In a third, 0.8.0's feeder was killed in mid-file, and the new one finished the file from its ledger.
A program with 0.8.0's Python client wrote and read all the way through. All 82,492 rows counted once at every craft, and that program never read backwards.

The shell and Python blocks of 0.8.0's guide and of its pages on the client, the exports and the API all ran against the new craft, and so did its example. The Python blocks ran with both packages.
Thirteen replies kept their 287 fields. Of 474 commands, options, names and parameters, none is gone. That leaves out `up --duty`, which the changelog names.

## Finds

1. **`holding_back` can differ under one digest,** while a retirement spreads: 13 for 14. It leaves out retired craft, and the digest does not say who is retired. The manual now says so.
2. **A young lane's present can read a third low while its craft is also fed old days,** as 17 for 24. In the first run such lanes read 0.69 to 1.05 of the truth, and those of other craft 0.94 to 1.05.
   It recurs in most runs, passes by itself, and lies within its margin. 0.8.0 does it too. The cause was not traced.
   One lane without a `watch`, whose craft had lost its disk, ended at 18.9 for 16, also within its margin.
3. **A starved station among 300 craft logs tracebacks,** about 90 of uvloop's "Fatal error on SSL protocol", when many of its connections time out together. Its answers stayed right.
   A question about the past asks all craft for their labels at once, which is the likely cause.
4. **`hours` is 0.167 for a day with one watch of ten minutes, and 4 for a day with four.** It is at most the time from the first watch to the last, which the manual now says.

### Late replies

The rig sampled how long each member ran and waited for a core, and how long an `fsync` took. A reply is late after 2.6 s, or 10 s on radios.

| Run | Late | It waited for a core over 40% of that time | It was starting | Other |
|---|---|---|---|---|
| 24 craft | 203 of 7,295 | 182 | 17 | 4 |
| 14 on radios | None | | | |
| 300 craft | 18 of 2,105 | 18 | | |
| The three shorter runs | 272 of 4,511 | 189 | 83 | |
| The upgrades from 0.8.0 | 2 | | 2 | |

Two of the four others were computing, and two were not traced. So nearly all late replies come from a lack of processors, as when 26 members start at once on four cores.
The same holds for 28 refused reads in the first run. Those that were followed up were at craft that awaited their roll call after all had been killed, and ended within six seconds of the first refusal. Among 300 there were 17, all but one at a member that waited for a core.
A starved craft may refuse a batch with "the craft's disk is slow or full", though no `fsync` of the rig took over 0.1 s.

The statuses that omitted a craft that was off did not recur: all 561 that were due named it. So those of 0.8.0 remain untraced.

## The last run

The check was repeated on cf8863ac, the final source. Its first two fleets shared one machine at the same time. Another model, which had written none of the code either, traced what was flagged from the records and logs, and reproduced nothing.

| Run | Faults | Calls saved | Reads | Safety and estimates | Progress |
|---|---|---|---|---|---|
| 300 craft and two stations on direct links, for four minutes at about 100 batches a second (seed 240391) | 37 killed at once, twice. Smaller kills, SIGTERM, pauses, lone craft, and one-way and lossy links. Three lost and three restored disks, of which four were stations'. A discard, a retirement, an added station, and a rolling upgrade to the later release | 24,650 | 20,367 | Held | One flag |
| 14 craft and two stations on radios, for four minutes (240392) | Two kills of nearly all members, smaller kills, SIGTERM, pauses, partitions, and one-way and lossy links. A second copy, a restored craft, and both stations' disks lost. A discard, a retirement, and that upgrade | 4,052 | 7,603 | Held | Three flags |
| Nine craft of 0.8.0, upgraded three at a time (240536) | Kills, SIGTERM, pauses and partitions, and then `wakemap keys` and a new station | 1,135 | 2,523 | Held | Held |
| Six craft of 0.8.0 on radios, upgraded together (240536) | The same | 793 | 2,137 | Held | Held |

Every final count was exact, and no call was left in doubt. The programs of 0.8.0 worked as [above](#from-080), and all their 82,499 rows counted once at every craft.
Around that upgrade young lanes again read low, as 14.2 for 24, which is further off than the second find. Their margins held the truth.

Three of the four flags are real misses, and are now [known issues](../../docs/known-issues.md) without tests. None comes from a lack of processors. Times are seconds into the run.

1. **Three of 300 craft refused reads for about 21 s after a start. This is a miss.** That was 11 of the 11,891 reads that were due from 15 s after a craft was joined.
   Craft 3, 115 and 1 started at 142, 156 and 211. Each had its full exchange within 9 s, and then awaited "the answers of craft that are running" until 163, 177 and 232. Their disks were not in doubt.
   A one-way cut of 83 or 93 members began during each wait, at 159 or 221, and six craft had been paused during the first. Craft 1 answered as its cut healed, and the others while theirs lasted.
   They probably awaited witnesses that had just gone out of reach, but the logs do not name them. The manual promises reads to a craft that reaches one other, and none of its seven deliberate waits is this one.
2. **On radios, running craft were named `unreachable` for 8 s. This is a miss.** The checker's 104 are names, in 51 statuses of 11 members, from 266.5 to 274.9. A station was also named from 254 to 275, which the checker does not judge.
   All members but a retired one had been killed at 234, and started again by 243. No fault followed, and the inputs stopped at 255. Each of six craft was first named 7 to 9 s after its last save, and only by members beyond its own range.
   So relayed heartbeats seem not to have come in time. Why is untraced. Batches still reached all members within seconds. The promises say that `unreachable` is no answer of the map, but nothing allows it to be wrong.
3. **On radios, one call took 30.5 s to be saved. This is a real wait that the manual did not list.** The bound of 30 s is the checker's: the promises set no time for a save.
   After the same restart, craft 1 saved on new feeds from 253.5, but needed until 275.2 for 26 calls on a feed of its earlier boot. Two other craft had calls that took 27 and 28 s.
   A call on an old feed is refused after 2 s in the queue, and this sensor paused for a second before each repeat. At the end, one to five calls got through in each such round. This one was refused eight times.
   The known refusals on radios need lost keepers, and the known slow repeats need a slow radio and one relay. Neither was so here.
4. **On radios, two of 4,732 replies took 10.05 and 10.08 s. This is no miss of a promise.** A craft holds a call for at most 10 s, and looks every 0.1 s, so the "ten seconds" of [the API](../../docs/api.md) can be passed by a tenth. A client's timeout must be longer than that.
   One call came 1.5 s after 13 members had been killed, and got `pending`. The other came as its craft was retired, and was refused with "no links join this craft to two others", which is the wrong cause. Repeats saved both within 5 s.

## Not checked

- The brief's 300 batches a second, its partition of ten minutes, and 300 craft on radios. The last run reached about 100 a second, and upgraded 300 craft to the later release, but not from 0.8.0.
- On the final source: a two-way partition or joined sides among 300 craft, a dock, and the planted errors.
- Power cuts that drop unsynced writes, damaged or full disks, wrong clocks, rollbacks without a trace, and three bad disks, with their 410.
- What is on which disk, bounds on memory and disks, airtime, `--duty`, and frames that collide.
- `install`, `replace`, `move`, `retire --stolen`, the rotation of keys, and systemd. An upgrade restarted `wakemap node` from the other environment, on the same bundle and data.
- Live feeders across an upgrade, and the single rows of the changelog's table of steps. Fleets older than 0.8.0.
- Past gates and densities, weeks and months, and time zones other than UTC.
- The accuracy of patterns and velocities beyond straight lanes, and two sides that each find the same new lane.
