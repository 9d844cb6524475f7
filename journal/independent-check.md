# An independent check of the promises

The saving protocol, settling and the links were all rewritten for 0.3.0. `wakemap chaos` comes from
the same authors, and may share their blind spots. So a model that wrote none of the product wrote a
second recorder and checker, and ran them against real craft. They were made for this check alone, and
are not in the repository.

In 29 runs of 6 to 300 craft, with 145,068 saved batches and 195,240 answered reads, no batch was lost
or doubled and no count was wrong. **The 30 s promise broke at 300 craft on radios**, after many craft
landed or started at once: agreement took 49 to 66 s. That and seven smaller findings are [below](#findings).

## The promises, and how each was held

| Promise | The check |
|---|---|
| A saved batch is never lost | With all craft up, the agreed version covers every `saved` reply and every earlier read. With a quarter off, it covers all that the running, intact craft saved |
| It counts once; an `absent`, `refused` or `invalid` one never does | No call is both `saved` and `absent`. No batch has two places `(stream, n)`, and no place two batches. Every read's `measurements` equals the rows at its version. A place that no reply named must fit a batch in doubt |
| `patterns` and `other` sum to the count | Every such read |
| The settled statistics hold every saved row | `totals` against the rows' own sums, within the stated rounding. The same for each stream's body on disk |
| The map answers what was measured | The `period=all` velocity on each craft's stretch of lane is within 0.15 m/s of its rows' mean |
| Reads never go backwards | Each read covers its tokens, the events seen before it, and that boot's earlier reads |
| A read has the craft's own saved batches | Every read, from the moment that a craft starts |
| Equal digests mean equal answers | Versions, totals, patterns and candidates, to 1e-6, in both periods |
| All running craft agree within 30 s | The time until each shows the final digest for good. Only a craft with a bad disk may refuse |
| Progress | Nothing is `pending` or held back once all are up. No craft ends or logs a traceback. Errors have the stated shape |

## Method

Sensors and operators speak plain HTTP, and the checker reads only the record. The product supplied
the test bed (`wakemap up`, namespaces, the firewall, the radios), and the decoder for bodies on disk.

- **Traffic.** Six straight lanes at 3 to 8 m/s, each craft on its own stretch. A batch holds whole
  tracks with rows 1 s apart. So every row weighs exactly 1 s, in any order and after any lost disk, and
  the oracle needs no copy of the learner's rule.
- **Sensors** send 2 to 200 rows every 0.5 to 7 s, retry what is `pending`, resend what is `absent`, and
  replay old calls. Some also send a call twice at once, hang up within 10 ms, send invalid rows, change
  feeds, and fall quiet for about as long as settling waits.
- **Faults** aim at a craft and its keepers. At most two craft have bad disks between two recoveries of
  the whole fleet. Radios reach 5 km, on a grid of 2.3 km.

| Scenario | Faults |
|---|---|
| storm | A quarter off, and at random: kills, pauses of up to 17 s, islands, one-way and flapping cuts, changes of shift, empty, old and damaged disks, power cuts, a retirement, craft that move |
| recipes | Eleven fixed sequences on about 50 batches, so that one batch exceeds the rounding: lost disks with a save in flight, an island that loses two disks, a sunk craft's tail |
| races | Restarts every few seconds, with pauses and bad disks |
| flights, cuts | A quarter off in turn for 20 s each; repeated power cuts, with the input stopped |
| twins | Two copies of a craft, together and parted. Then 80 sensors flood one craft, which is killed |
| hidden | Old disks at an origin and a keeper, within 0.1 s of a save |
| tour | A quarter off throughout: shifts and pauses; a partition, then an old and an empty disk; a power cut, with another quarter off afterwards. Input pauses after each. Then all come up |
| steady | A quarter off for two calm minutes. Then one craft lands and one starts every 4 s. It ends with a quarter off, so three batches stayed `pending` |

**The checker caught 22 of 22 doctored records**, each by the right rule. They include one row too
many, a lost batch, a counted `absent`, a read behind its token, a velocity off by 1e-5, one batch in
50 missing from the statistics or added twice, and one batch missing from one stream.

## Runs

On a shared 32-core machine, at load averages of 25 to 360 for the small runs. "Agreed" is the slowest
pause, in seconds, with up to 2 s of polling in it. The last column refers to the findings.

| Scenario | Commit | Craft | Links | Saved | Reads | Kills | Bad disks | Cuts | Agreed | Found |
|---|---|---|---|---|---|---|---|---|---|---|
| storm | 6d9b180 | 20 | direct | 2,187 | 3,749 | 46 | 0 | 13 | 10 | 5 |
| recipes | 6d9b180 | 16 | direct | 51 | 4,418 | 51 | 12 | 1 | 8 | 7 |
| storm | 73fadc0 | 20 | direct | 3,942 | 5,771 | 83 | 6 | 6 | 11 | 5 |
| storm | 73fadc0 | 25 | radio, 10% loss | 2,609 | 4,178 | 51 | 1 | 6 | 24 | 2, 5 |
| recipes | 73fadc0 | 16 | radio, 10% loss | 50 | 5,385 | 51 | 12 | 1 | 17 | 7 |
| storm | e04c778 | 9 | direct, 10% loss | 4,745 | 4,113 | 54 | 5 | 17 | 27 | 1 |
| tour | e04c778 | 32 | direct | 4,046 | 5,371 | 49 | 2 | 1 | 8 | 3, 5 |
| storm | e04c778 | 16 | radio, 10% loss | 3,793 | 4,576 | 65 | 5 | 12 | 24 | 2, 3 |
| races | 8051d0e | 6 | direct | 2,248 | 3,322 | 80 | 16 | 0 | 10 | 3 |
| races | 8051d0e | 8 | radio, 10% loss | 1,396 | 2,888 | 62 | 6 | 0 | 10 | |
| flights | 8051d0e | 16 | direct | 2,768 | 4,091 | 52 | 0 | 0 | 7 | |
| twins | ff7dba9 | 10 | direct | 2,024 | 1,825 | 4 | 3 | 1 | 10 | |
| tour | ff7dba9 | 40 | radio, 10% loss | 3,684 | 6,373 | 62 | 2 | 1 | 13 | 4, 5 |
| cuts | 61daf35 | 40 | direct | 1,554 | 4,881 | 100 | 0 | 0 | 11 | 4, 5 |
| cuts | 61daf35 | 40 | radio, 10% loss | 1,519 | 5,600 | 100 | 0 | 0 | 24 | 4, 5 |
| storm | ee75e42 | 16 | direct, 5% loss | 5,709 | 4,014 | 73 | 12 | 8 | 10 | |
| recipes | ee75e42 | 16 | direct, 5% loss | 50 | 4,328 | 51 | 12 | 1 | 8 | 6 |
| storm | ee75e42 | 36 | radio, 20% loss | 5,386 | 8,147 | 111 | 5 | 10 | 18 | 5 |
| hidden, 3 runs | 94c1601 | 16, 16, 40 | direct, 0 to 5% loss | 126 | 7,315 | 168 | 84 | 0 | 6 | 7 |
| hidden | 94c1601 | 25 | radio, 10% loss | 36 | 2,156 | 48 | 24 | 0 | 5 | |
| storm | 5b8c4b7 | 20 | radio, 10% loss | 3,974 | 5,112 | 87 | 14 | 13 | 22 | 4, 5 |
| storm | 5b8c4b7 | 40 | direct, 2% loss | 5,496 | 7,761 | 148 | 7 | 4 | 11 | |
| recipes | 5b8c4b7 | 16 | radio, 10% loss | 49 | 5,479 | 51 | 12 | 1 | 17 | |
| tour | 0152fba | 30 | radio, 10% loss | 2,973 | 5,686 | 46 | 2 | 1 | 10 | 4 |
| tour | 183cfe6 | 300 | direct | 24,704 | 27,422 | 355 | 2 | 1 | 8 | 4, 5 |
| tour | 183cfe6 | 300 | radio, 10% loss | 21,665 | 36,827 | 355 | 2 | 1 | 66 | 5, 8 |
| steady | 183cfe6 | 300 | radio, 10% loss | 38,284 | 14,452 | 83 | 0 | 0 | 10 | 5 |

Four more runs repeated finding 6's sequence alone, and found nothing. The first recipes run also
reported a dead craft. That was the recorder's fault: it had started the craft twice, and the second
copy rightly refused.

### At 300 craft

The machine did little else, and its load average was 8 to 19. Seconds until all running craft agreed:

| The input stopped | Direct | Radios |
|---|---|---|
| 2 minutes after 75 craft landed | | 9.7 |
| After one landing and one start every 4 s | | 8.3 |
| About 35 s after 75 landed, with shifts and pauses since | 8.2 | **48.5** |
| 13 s after a partition healed, with two bad disks since | 8.3 | 29.2 |
| 10 s after the boot from a power cut | 8.4 | **66.4** |
| As the 75 all started | 6.1 | **56.8** |

With all up, the published weight was within 0.02% of the rows' on both links. Each lane's answered
velocity was within 0.03 m/s at every pause. The longest token had 1,930 characters, for 475 streams.

## Findings

| | What was seen | What became of it |
|---|---|---|
| 1 | The digest changed 26.5 s after the input stopped, with the version and totals unchanged. It hashed the epoch, so a change of keepers changed it | Mended: it no longer hashes the epoch. Not seen again |
| 2 | On radios, after a power cut, an absent craft's last batches appeared 20 s after the boot, and settled 8 s later: 28 s of the 30 | Mended in part by a27661a: such a tail settles at once. It still appears after 22 to 24 s |
| 3 | Single streams' weights were off by up to 0.87%, and by up to 1.39% after a lost disk. The bound in the code had been 0.54%, and no page stated one | 678d84c had doubled the rounding on purpose, and each resume rounds again. [statistics.md](../docs/statistics.md) now says both. The checker took the new bound, 1.09%. Three streams passed even that, each after a resume, and within one more rounding. In 60 trials a resume had no bias (mean -0.01%) |
| 4 | After a power cut with another quarter off, every craft refused a token from before the cut until the absent craft returned. The last 1 to 5 batches of a stream were on no running craft's map, because its origin and two keepers were off | Not mended. [promises.md](../docs/promises.md#progress) states it. A new session reads at once |
| 5 | A stream whose origin and up-to-date keepers are off is not settled until one returns. So `totals` is null, and "published within 10 s" does not hold | Stated in promises.md |
| 6 | Once, an origin with an old disk answered without its own newest batch for at least 0.3 s, though a running craft had it. That craft had not passed it on for 2.6 s. It took two old disks and an absent keeper | Not mended: the stated exception was widened to cover it. It did not recur in 33 tries in which a running craft had the batch |
| 7 | The stated exception itself: an old disk, and no running craft has the batch | As stated, in 21 of 21 tries. Nothing was lost or doubled |
| 8 | At 300 craft on radios, three of the tour's four pauses missed 30 s. Craft caught up steadily, but slowly: at the first, the median one was 2,100 batches behind. Intact craft refused reads for up to 58 s after the power cut | Not mended. See [what bounds catching up](broadcast.md#catching-up-is-bound-by-the-limit) |

Costs that break no promise:

- After a power cut under load with a quarter off, up to two thirds of the running craft keep a batch
  `pending` until an absent keeper has been up. Intact craft answer after 8 to 9 s.
- One craft that starts on radios answers after 2 to 7 s at the median, and 18 s at worst.
- Streams are never removed. Flights levelled off at 28 for 16 craft, but 17 cuts and three power cuts
  left 9 craft with 78.

## Not checked

- Any commit after 183cfe6. Each run at 300 craft was made once, at about 135 rows a batch, and with
  fewer than one batch a second from some craft.
- Unsynced writes: a kill keeps the page cache, so nothing here shows that `saved` means three fsyncs.
- Separate machines, delay, collisions, full or slow disks, clock steps, and outages of 20 minutes.
- `add`, `discard`, key changes, stored data of older releases, MessagePack, TLS, and the feeders.
- Rows without a track id, tracks that span batches, and any traffic harder than straight lanes.
- That a restarted learner's state is exact, byte for byte. Only its sums were seen.
- One batch missing from the statistics of a stream of over about 90: the rounding hides it. The
  recipes keep streams short for that reason.
