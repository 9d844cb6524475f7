# An independent check of the promises

`wakemap chaos` comes from the product's authors, and may share their blind spots. So a model that
wrote none of the product wrote a second recorder and checker, and ran them against real craft. They
are in `tests/independent/`. This page has runs of 0.6.0, the check of 0.5.0, then [that of 0.4.0](#the-check-of-040),
with the rules and the method, and [that of 0.3.0](#the-check-of-030).

```sh
export PYTHONPATH=tests
python -m independent run tour OUT --craft 300 --radio --world fields12 --age-h 24
python -m independent run leaving OUT --craft 12 --ais 0 --seconds 25
python -m independent run upgrade OUT --ais 0 --old-python OLD/.venv/bin/python
python -m independent check OUT      # judge a record again
```

## Rules that were put back for 0.6.0

| Rule | Had become | Is |
|---|---|---|
| Reads never go backwards, and reflect events | Within one boot | Across restarts and bad disks, with or without a token |
| Each running craft saves after a calm | Only one that was offered a batch | Every one. A sensor with twelve open batches offers one more |
| "This disk lacks the learner", on an intact disk | No rule, as three later streams pushed a learner out | Fails the run. A learner's log now stays until its stream is absorbed |
| The wait for a feed's reports before a calm | A minute | The 33 s that the manual allows. The first 3 s were less than that |

`late` with seed 505, on a machine at a load of 180, held streams back for 12.1 s after a restart, where 10 are promised. That is finding 10 again.

## Runs of 0.6.0

In 18 runs, no batch was lost or doubled, and no count was wrong. None was of the final code. The small fleets shared three cores, often
two at a time. "Agreed" is the last disagreement in the slowest calm, in seconds. Seeds 502, 505, 507, 508, 509 and 521 had failed in 0.5.0.

| Scenario | Seed | Commit | Craft | Links | Saved | Reads | Kills | Agreed | Broken |
|---|---|---|---|---|---|---|---|---|---|
| tour | 502 | 90843c1 | 20 | radio | 2,807 | 5,386 | 30 | 12.1 | |
| late | 505 | 90843c1 | 10 | direct | 1,536 | 3,069 | 15 | 12.6 | 12 |
| late | 505 | b893498 | 10 | direct | 1,509 | 3,091 | 15 | 17.2 | 12 |
| leaving | 506 | 90843c1 | 10 | direct | 1,315 | 1,872 | 15 | 0 | 13 |
| hammer | 507 | 90843c1 | 8 | direct | 842 | 11,142 | 12 | 6.4 | |
| witnesses | 508 | 90843c1 | 8 | direct | 1,036 | 2,847 | 8 | 6.0 | m |
| witnesses | 508 | b893498 | 8 | direct | 1,009 | 2,890 | 8 | 7.0 | |
| late | 509 | 90843c1 | 10 | direct | 1,490 | 3,027 | 15 | 7.1 | |
| islands | 517 | 90843c1 | 12 | direct | 2,983 | 3,916 | 28 | 6.4 | |
| races | 518 | 90843c1 | 9 | direct | 1,836 | 2,997 | 197 | 6.4 | |
| discards | 521 | 90843c1 | 24 | radio | 2,332 | 2,549 | 4 | 0 | |
| laps | 523 | 90843c1 | 6 | direct | 1,600 | 2,359 | 27 | 6.8 | n |
| storm | 503 | b893498 | 16 | direct | 3,641 | 6,047 | 48 | 7.0 | |
| storm | 520 | b893498 | 20 | radio | 4,197 | 6,206 | 68 | 10.6 | |
| backlog | 91 | b893498 | 8 | direct | 1,359 | 3,548 | 8 | 6.4 | |
| upgrade from 0.5.0 | 74 | b893498 | 12 | direct | 2,105 | 2,812 | 16 | 6.7 | o |
| upgrade from 0.5.0 | 75 | b893498 | 12 | radio | 1,906 | 2,585 | 16 | 15.2 | o |
| tour | 533 | 7927cbc | 300 | direct | 34,843 | 20,398 | 365 | **30.1** | p |

| | What was seen | What became of it |
|---|---|---|
| 12 | A stream was held back 12 and 17 s after the last restart, where the checker allows 10. It had been amended up to 17 s after the boot, as in finding 10 | Open: `test_streams_settle_in_time_after_a_late_discard_and_restarts` |
| 13 | Once the craft that counted AIS was retired, the others went on holding their reports for it | Mended: [retired craft are not awaited](ais-that-counts-twice.md) |
| m | "Two batches at one place." The recorder knew a feed's batch by its bytes, and a repeat's `age_s` differs | The recorder was wrong. It now goes by the other columns. A second model checked that |
| n | The cells weighed 10% too much. The checker gave a report 1 s, and `laps` sends them about 5 s apart | The checker was wrong, and now takes the true gap. The same record then passes. Also checked |
| o | Craft of 0.5.0 told repeats another batch's place, and gave the new feeds 422. Upgraded craft logged that they lack the learner, whose format is new | The first is a bug that this release mends, and the second is in the changelog. No AIS report was lost or doubled |
| p | It had only the idle time of a busy machine, at a load average of 300. One craft was 0.1 s late, one saved nothing for 22 s, and 131 batches and 245 reports still waited when the load ended | Every rule of safety held. The rules of time have yet to be judged on a quiet machine |

## The check of 0.5.0

In 29 runs of 6 to 300 craft, with 224,352 saved batches and 202,512 answered reads, no batch was lost or doubled, and no
count was wrong. At 300 craft with a quarter off, every promise held, and the last disagreement came after 20 s. Each of those
was run once. A late `discard` had two faults: one is mended, and the other is now a stated wait.

### What was added

| Scenario | What it does | What is new in the rules |
|---|---|---|
| hammer | Three readers that never pause, beside watchers, among cuts and restarts. Events then name about three streams each, not 1.4, so they do wait | A watch of some streams tells all of those, and no other |
| leaving | `retire` of half the fleet is cut off before the delivery. After a power cut they are an island, and vanish | None. 0.4.0 loses 144 saved batches in it |
| late | Three craft are discarded in a cut, measure on in two islands, and restart before they hear and as they relearn | `other` has an upper bound: rows from after the command must be back on the map. 0.4.0 breaks it |
| witnesses | All feeds are killed just after a read. A backlog meets a power cut, and its counter stays off | With no cut, each restart doubles at most 3 s of shared AIS. 0.4.0 doubles 41 s in it |
| laps | Batches as fast as they are saved, with kills and cuts, so that journals go round and streams pass landmarks | An intact disk is never called damaged |

The test now doctors a record in 30 ways. Calm chores, named tails and leaps on disk have no rule of their own: they show
in `agreement` and `equal digests`. The store alone was also killed 540 times in 10,621 commits, with laps of 64 KB, and always
reopened at its last commit or the next.

### The runs of 0.5.0

"Agreed" is the last disagreement in the slowest calm, in seconds. The fleets of 300 had 24 cores to themselves. Seeds 501 to 512 shared
six cores at load averages of 60 to 260, where a craft took up to 45 s to start. The aged bodies are of world 1, and predate the
last changes to the model. After 35f588c, only a constant of the join changed.

| Scenario | Seed | Commit | Craft | Links | Traffic | Saved | Reads | Kills | Agreed | Found |
|---|---|---|---|---|---|---|---|---|---|---|
| tour | 531 | 35f588c | 300 | radio | a day old | 44,270 | 26,413 | 366 | 13.9 |  |
| tour | 532 | 35f588c | 300 | radio | fields12 | 40,980 | 25,698 | 362 | 20.1 |  |
| tour | 533 | 86e3ed9 | 300 | direct | lanes | 40,524 | 27,189 | 363 | 9.2 |  |
| tour | 534 | 86e3ed9 | 300 | direct | a day old | 39,691 | 27,112 | 364 | 7.0 |  |
| tour | 501 | 34f1d65 | 20 | direct | lanes | 4,200 | 4,406 | 30 | 28.3 |  |
| tour | 502 | 34f1d65 | 20 | radio | lanes | 3,482 | 3,756 | 29 | 13.1 | i |
| storm | 503 | 34f1d65 | 16 | direct | lanes | 3,055 | 4,497 | 51 | 6.8 | 9 |
| late | 505 | 34f1d65 | 10 | direct | lanes | 1,965 | 2,083 | 15 | 7.4 | 8, k |
| leaving | 506 | 34f1d65 | 10 | direct | lanes | 994 | 1,502 | 15 | 6.3 |  |
| hammer | 507 | 34f1d65 | 8 | direct | lanes | 624 | 2,993 | 0 | 6.6 | i |
| witnesses | 508 | 34f1d65 | 8 | direct | lanes | 1,086 | 2,589 | 8 | 6.3 | k |
| late | 509 | 34f1d65 | 10 | direct | lanes | 1,913 | 2,841 | 15 | 18.7 | 8, 10 |
| laps | 510 | 34f1d65 | 6 | direct | lanes | 2,064 | 2,350 | 29 | 6.4 |  |
| laps | 511 | 754818a | 6 | radio | lanes | 1,213 | 2,511 | 49 | 0.7 |  |
| leaving | 512 | 754818a | 12 | radio | lanes | 671 | 1,582 | 18 | 0.2 |  |
| witnesses | 514 | c115412 | 8 | radio | lanes | 1,006 | 2,870 | 8 | 12.1 |  |
| late | 515 | c115412 | 10 | radio | lanes | 1,197 | 2,809 | 15 | 20.7 |  |
| hammer | 516 | c115412 | 8 | radio | lanes | 583 | 15,755 | 6 | 12.4 |  |
| islands | 517 | c115412 | 12 | direct | lanes | 2,344 | 3,303 | 16 | 6.9 |  |
| races | 518 | 35f588c | 9 | direct | lanes | 1,265 | 2,560 | 121 | 6.9 |  |
| late | 519 | 35f588c | 10 | direct | lanes | 1,184 | 2,799 | 15 | 16.1 |  |
| storm | 520 | 35f588c | 20 | radio | lanes | 5,705 | 6,789 | 84 | 4.1 | l |
| discards | 521 | 35f588c | 24 | radio | lanes | 2,064 | 2,488 | 4 | 0.0 | 11 |
| leaving | 522 | 35f588c | 12 | direct | lanes | 696 | 1,816 | 18 | 6.3 |  |
| laps | 523 | 35f588c | 6 | direct | lanes | 16,794 | 7,695 | 53 | 6.4 |  |
| witnesses | 524 | 35f588c | 8 | direct | lanes | 1,028 | 2,825 | 8 | 6.4 | i |
| witnesses | 524 | 86e3ed9 | 8 | direct | lanes | 972 | 2,945 | 8 | 6.1 |  |
| hammer | 526 | 35f588c | 8 | direct | lanes | 666 | 5,811 | 0 | 6.4 |  |
| tour | 527 | 86e3ed9 | 16 | direct | lanes | 2,116 | 4,525 | 25 | 6.2 |  |

| Last disagreement at 300 craft, s | The heal, 75 off | The power cut, 75 off | All up, after a retirement | `settle` took |
|---|---|---|---|---|
| Direct, new | 7.1 | 9.2 | 6.9 | 0.8 |
| Direct, a day old | 7.0 | 6.9 | 6.7 | 1.1 |
| Radios, new | 20.1 | 16.7 | 0 | 21.9 |
| Radios, a day old | 7.7 | 13.9 | 0 | 19.8 |

| | What was seen | What became of it |
|---|---|---|
| 8 | A late discard's later rows stayed off the map while they spanned two streams, and their craft had no batch. One lane answered nothing two minutes after the heal | **Mended in part** by 920a192: the last stream's come back at once. An older one's wait for the craft's next batches, as the manual now says. `late` gave that as a breach, and now gives it as a figure: 6,600 rows with seed 519 |
| 9 | An intact craft with four streams took its disk for old. In a test made from that, a restart and a late discard then left 60 of 2,640 later rows on the map, for good | Mended by 920a192 |
| 10 | Relearning amended streams up to 12 s after a restart, on starved cores. They settled 6 s later, which is 17.7 s after the fault, not 10 | Not changed. It took 9.1 s with seed 519 |
| 11 | A reversed lane had 0.12% at the next craft's water, where the checker allows 0.1%. Its rows were held up by a cut, and rightly saved after the discard | Not changed, and neither is the limit |
| i | The recorder stopped all writes while reports still waited at a feed, as the feed's log showed. Waiting for 3 s of quiet was not enough | It now waits until each is saved, for up to a minute. Seed 524 was run again with that |
| j | Seeds 504 and 513 of `discards` ended early, on an edit during the run and on too few craft | They are not in the table |
| k | Craft were still starting for most of the minute in which each batch must get its answer | Not run again with these seeds |
| l | The log says "this disk lacks the learner" also when a learner gave way to three later streams. That led to finding 9, but is no fault now | No longer a rule |

Every change to an older test, scenario or limit was read too. One was weaker: the test of what streams cost no longer bounded
all records of a ledger. It does again. The bound on a young tide's error, which is new, was raised from 0.18 to 0.2 m/s as it was not met.

Two rolling upgrades from 0.4.0 were run with this recorder, though not as part of this check: 18 craft, direct and on radios,
with a crash of old and new craft halfway. None of 7,911 batches was lost or doubled. The releases act as a partition, so both sides
counted 41 to 45% of the shared AIS, and a batch stayed `pending` for up to 134 s.

[What was not checked in 0.4.0](#not-checked) was not checked now either, nor was `trickle`. The five new scenarios ran with 6 to 12 craft only.

## The check of 0.4.0

In 28 runs of 8 to 300 craft, with 311,836 saved batches and 283,764 answered reads, no batch was lost
or doubled, and no count was wrong. **At 300 craft on radios, agreement after a power cut takes 34 to
38 s, not 30.** After a heal it takes 13 s in an old fleet, and 30 s in a new one. That and six other
findings are [below](#findings).

### What is promised, and the rule that holds it

| Promise, from the brief, the interface and the manual | Rule | The check |
|---|---|---|
| A saved batch is never lost | never lost | With all up, each craft covers every earlier `saved` reply, read and event |
| It counts once; an `absent`, `refused` or `invalid` one never does | saved once | No call is both `saved` and `absent`. No batch is saved on two feeds, and no place `(stream, n)` has two batches |
| Counts are exact at every version, with `finished` | exact counts | Every read's `measurements` equals the rows at its places. A place that no reply named must fit a batch in doubt of that craft. A finished round has each batch ever seen in it, and none of its streams is in `version`. The two sum to `batches`, and `patterns` with `other` to the count |
| A read has its craft's own saved batches | own batches | Every read of any kind, from the moment that a craft starts. The one exception is counted apart |
| A read reflects its tokens, and every earlier token works | tokens | Tokens of reads and saves, singly and joined. At the end, 100 of all ages must get 200 |
| No entry and no round falls | never backwards | Between any two reads in one boot, also from a status to a map that was fused ahead |
| A read reflects earlier events | events | That; each event's entries advance; in a calm the watch has told all |
| Equal digests mean equal answers | equal digests | Versions, totals, patterns and candidates, to 1e-6, in both periods. Weights sum to 1 |
| From 30 s after the last batch or fault, one digest, which stays | agreement | Every running craft is polled for at least 36 s. Only one with a bad disk may refuse, while others are off |
| Settling: 10 s on direct links; ten minutes of batches on radios; at once by `settle` | settling | `holding_back`, with all up. `totals` is there exactly when it is 0 |
| The settled statistics hold each row once | statistics | The cells' weight against the rows', within the stated 1.1% |
| The map answers what was measured | velocities | On each craft's stretch of lane, within 0.15 m/s. A discarded sensor's reversed lane is gone |
| Discarded rows count in `other` | discard | All that were saved before the command |
| A retired craft saves nothing more | retirement | No batch made 30 s after the command is saved; the status names the craft |
| Shared AIS loses no report | shared ais | Each is in a saved batch. None is in two, unless a fault is within 30 s |
| A craft that reaches two others saves | saving | Each that is offered a fresh batch, within 20 s after a calm with a quarter off |
| Refusals are explicit | replies | Status and `state` fit, errors have a text, 429 and 503 have `Retry-After`, and no token of the fleet gets 400 |
| Nothing stays `pending` once all are up | progress | That; and no craft ends or logs a traceback, and no command fails |

### Method

Sensors and operators speak plain HTTP, and the checker reads only the record. The lab supplies the
test bed: processes, the firewall, radios of 5 km with 10% loss, worlds and aged bodies. Each craft is
told that it is a machine of its own.

- **Traffic** is a batch a second from each craft. `lanes` has whole tracks with rows 1 s apart, so each
  row weighs 1 s in any order, and the checker needs no copy of the learner. `fields12` has the real
  sizes of bodies, and no check of weights or velocities. "A day old" is `fields12` too.
- **Sensors** retry, resend what is `absent`, and repeat calls of any age. Some calls go twice at once,
  hang up after 8 ms, or hold an invalid row.
- **Live feeds** are three `wakemap feed` processes that hear the same ten vessels. Each calls its craft
  through a relay that records, so counts stay exact with them.

| Scenario | Faults |
|---|---|
| tour | A quarter off; a discard, kills, pauses, a flapping cut and one of 20 s; a calm from the heal. A lost and an old disk, starved craft, another quarter off, a power cut; a calm. All come up, and one is retired; a calm |
| storm | The same faults at random, with one-way cuts and damaged disks. A sunk craft is retired |
| islands | All are up, so streams finish. Cuts of a third, restarts, and disks from before the cuts |
| races | Restarts of one craft, a side or all, within seconds of each heal. Disks that are many rounds old |
| discards | Wrong sensors fill several streams. Their craft are discarded while near, cut off, off and retired |
| backlog | A craft is off while its live feed listens, and a power cut comes before it returns |
| trickle | After a heal on radios, one craft alone sends batches |
| upgrade | From 0.3.0, a sixth at a time. Halfway, two old and two new craft are killed |

The test doctors a small fleet's record in 26 ways, and the right rule catches each.

### Runs

"Streams" are all that were made, and those in the last version. "Agreed" is the last disagreement in
the slowest calm, in seconds; polls are 1 to 3 s apart. Digits and letters refer to the next two sections.

#### The final code

| Scenario | Seed | Commit | Craft | Links | Traffic | Saved | Reads | Kills | Bad disks | Cuts | Streams | Agreed | Found |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| tour | 101 | 1dc37da | 300 | radio | a day old | 43,672 | 32,430 | 361 | 2 | 4 | 533, 533 | 61 | 5, 6, h |
| tour | 101 | b7fd79c | 300 | radio | a day old | 38,146 | 25,328 | 366 | 2 | 4 | 476, 476 | 38 | 6 |
| tour | 102 | b7fd79c | 300 | radio | fields12 | 36,906 | 25,103 | 363 | 2 | 4 | 509, 509 | 34 | 6 |
| tour | 104 | b7fd79c | 300 | direct | lanes | 38,933 | 26,265 | 356 | 2 | 4 | 610, 342 | 8 | 7 |
| tour | 103 | b7fd79c | 300 | direct | a day old | 37,950 | 26,228 | 365 | 2 | 4 | 665, 303 | 7 |  |
| backlog | 91 | 1dc37da | 8 | direct | lanes | 963 | 2,786 | 8 | 0 | 0 | 8, 8 | 6 |  |
| upgrade | 74 | b7fd79c | 24 | direct | lanes | 3,508 | 3,066 | 28 | 0 | 2 | 58, 29 | 7 | 2 |

Each tour has about three minutes of load, and was run once. The first had 32 cores nearly to itself
(load average about 20 at its two misses). The others ran in pairs, one on radios and one direct, at
load averages of 40 to 80, and up to 156 with all up. The aged bodies were made at a295bc2.

| Last disagreement at 300 craft, s | The heal, 75 off | The power cut, 75 off | All up, after a retirement | `settle` took |
|---|---|---|---|---|
| Direct, new | 7.2 | 7.2 | 7.5 | 0.8 |
| Direct, a day old | 6.9 | 7.0 | 7.0 | 1.7 |
| Radios, new | **30.0** | **33.5** | 3.4 | 23 |
| Radios, a day old | 13.0 | **37.5** | 1.8 | 25 |
| The same before b7fd79c | **39.4** | **60.9** | 9.6 | 20 |

After the power cut, input goes on for 12 s from the boot, and the figure counts from its end. The
checker passes 30.0, but polls were 2 s apart, so that one is at the limit or just past it.

On direct links the cells weighed 2,795,611 s, within the bounds of 2,793,337 to 2,797,433 that the rows
give, and nothing was held back after 7.5 s. On radios no stream was finished within a run: absorbing
there waits up to five minutes. The longest token had 3,818 characters. Five batches ended as
`unknown`; the one that was looked into had 86 later feeds.

#### Before the final code

On a shared 32-core machine, at load averages of 35 to 260.

| Scenario | Seed | Commit | Craft | Links | Traffic | Saved | Reads | Kills | Bad disks | Cuts | Streams | Agreed | Found |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| tour | 1 | a295bc2 | 24 | direct | lanes | 3,125 | 5,392 | 35 | 2 | 4 | 51, 24 | 7 | a |
| tour | 2 | a295bc2 | 24 | radio | lanes | 2,876 | 6,269 | 34 | 2 | 4 | 41, 41 | 37 | a, b |
| upgrade | 3 | 1775b93 | 24 | direct | lanes | 4,490 | 3,589 | 28 | 0 | 2 | 60, 29 | 6 | 2, c |
| storm | 11 | 1775b93 | 30 | radio | lanes | 3,999 | 6,110 | 93 | 2 | 13 | 65, 31 | 12 | 1, d |
| islands | 12 | 1775b93 | 24 | direct | lanes | 8,847 | 5,755 | 45 | 6 | 17 | 123, 24 | 7 | d |
| tour | 21 | 123a30c | 36 | radio | a day old | 4,290 | 5,841 | 47 | 2 | 4 | 54, 36 | 10 |  |
| storm | 22 | 123a30c | 24 | direct | lanes | 4,990 | 7,359 | 132 | 4 | 17 | 136, 24 | 6 | e |
| tour | 31 | 123a30c | 300 | radio | a day old | 19,920 | 14,912 | 362 | 2 | 4 | 429, 429 | 51 | Cut short; see below |
| islands | 41 | 123a30c | 30 | radio | lanes | 9,671 | 4,921 | 33 | 6 | 20 | 97, 30 | 14 | e |
| races | 51 | b973597 | 10 | direct | lanes | 2,330 | 3,554 | 357 | 8 | 27 | 176, 10 | 6 |  |
| discards | 52 | b973597 | 24 | direct | lanes | 2,061 | 2,389 | 4 | 1 | 3 | 31, 24 | 7 |  |
| discards | 53 | b973597 | 24 | radio | lanes | 1,865 | 2,286 | 4 | 1 | 3 | 34, 26 | 0 | f |
| races | 54 | b973597 | 12 | radio | lanes | 1,580 | 2,805 | 215 | 6 | 16 | 47, 12 | 12 |  |
| trickle | 61 | b973597 | 60 | radio | fields12 | 3,164 | 6,468 | 0 | 0 | 0 | 60, 60 | 12 |  |
| storm | 71 | 14477b5 | 40 | radio | fields12 | 6,308 | 18,473 | 122 | 2 | 8 | 85, 53 | 10 |  |
| storm | 72 | 14477b5 | 36 | direct | a day old | 5,456 | 17,692 | 109 | 2 | 7 | 118, 37 | 7 |  |
| upgrade | 73 | 14477b5 | 24 | radio | lanes | 4,016 | 3,464 | 28 | 0 | 2 | 53, 35 | 1 | 2, g |
| trickle | 62 | 14477b5 | 60 | radio | fields12 | 6,257 | 7,527 | 2 | 0 | 1 | 60, 60 | 16 |  |
| tour | 81 | 65db5bb | 48 | radio | lanes | 6,229 | 7,661 | 64 | 2 | 4 | 87, 59 | 12 |  |
| upgrade | 73 | 65db5bb | 24 | radio | lanes | 4,574 | 3,557 | 28 | 0 | 2 | 51, 30 | 15 | 2 |
| storm | 82 | 65db5bb | 24 | direct | lanes | 5,710 | 6,534 | 82 | 2 | 16 | 109, 25 | 6 |  |

The storms with seeds 71 and 72 had calms of two minutes, in which no digest changed after 11 s. The
first trickle had no heal before it, and nothing was held back. In the second, 11 streams were, for 88 s.
One start failed before any craft ran, on a changed signature in the lab.

The run of 300 craft was to size the later ones. It had seven cores at a load average of 260, and was
stopped after eight minutes, before its recovery. The rules of safety held. Agreement took 22 s after the
heal and **51 s** after the power cut, and the AIS reports of the first second were doubled.

### Findings

| | What was seen | What became of it |
|---|---|---|
| 1 | A craft is off while its feed listens, and a power cut of the fleet comes before it returns. Its whole backlog is then counted again: 33 s and 41 s of traffic, where the manual said 3 s. The checker's rule passes it; it showed in the figure of doubled reports | Mended by a4f5cde. `backlog` then doubled 1 s of a 30 s backlog |
| 2 | In a mixed fleet, old craft answer a new craft's token with 400, "not a token of this fleet" | 0.3.0 cannot be changed. See [the upgrade](#the-upgrade-from-030) |
| 3 | A live `feed` of 0.3.0 saves nothing at a new craft, and the manual's upgrade did not restart it | The manual's upgrade now restarts it |
| 4 | A repeat of batch 1, after batch 2 is saved, names batch 2's place as `n`. `/openapi.json` said that it is the batch's own. 0.3.0 does the same | The description now says so |
| 5 | On radios, a batch that had been pending in a cut or a power cut crawled through the fleet: one took 21 s to reach 223 craft on an idle channel. Agreement took 39 s after the heal | Mended by b7fd79c, which relays a small leap unasked. The same seed then took 13 s |
| 6 | On radios, 300 craft miss 30 s after a power cut with a quarter off. In the old fleet the median craft was 950 batches behind when input stopped, and the last intact one answered some 40 s after the boot. In the new one, two craft were late | **Not mended** until 0.5.0. What was left is the bulk of catching up |
| 7 | A saved batch was on no running craft's map, with no power cut: its origin was killed at once after the save, with 74 others. The manual stated that only for power cuts | Nothing was lost: it appeared when they returned. Reported, for [promises.md](../docs/promises.md#progress) |

#### The check's own mistakes

| | What went wrong |
|---|---|
| a | The bed listed no running craft, so `discard`, `retire` and `settle` reached none |
| b | The source changed under a running fleet, and six restarted craft died on a stale kernel. Later runs used a frozen copy |
| c | AIS reports were noted as heard with no feed running |
| d | The checker took finding 4 for two batches at one place. It now allows a later place of the same feed |
| e | It wanted `invalid` for an invalid batch at an overloaded craft. `refused` is as true |
| f | It saw a wrong lane at 0.04% beside a craft that had saved wrong rows after its discard. They had been held up by a cut |
| g | After a restart, each idle feed of a sensor trapped a fresh batch as `pending`, until the sensor had no room. So five craft seemed unable to save for 22 to 88 s. The sensor now opens a new feed, as the interface says, and the rule `saving` was added |
| h | A sensor with 12 batches `pending` offered no fresh one, so its craft seemed unable to save. The rule now judges only craft that were offered one |

With d to f and h mended, those records no longer break these rules.

### The upgrade from 0.3.0

In four runs of 24 craft, nothing was lost or doubled, and all agreed within 15 s of the last batch.
While the fleet is mixed, with timings from the first three:

- The two releases act as a partition. Each side saves and answers, also craft that crash meanwhile. A
  restarted craft answers reads within 8 s. It saves within 4 s on direct links, and 12 s on radios.
- A batch that is in flight, or next on an old feed, may stay `pending` until most of the fleet is
  upgraded: up to 99 s here. Fresh batches go on new feeds.
- Old craft answer new tokens with 400. New craft answer old tokens, or 503 while they are behind them.

A fleet that 0.3.0 had fed was then opened by the new code. The old token was accepted, a saved call
answered `saved` again, and `feed` sent no row of the same file twice. The commands and client calls of
0.3.0's README and its pages on the API, client, deployment, export and sensors worked, on the new package
and with 0.3.0's own client against new craft. No path, option or metric is gone. Only the body of
`POST /v1/vessels` has changed, which is finding 3.

### Not checked

- Unsynced writes: a kill keeps the page cache, so the ledger's new journal met crashes but no torn write.
- Separate machines, delay, collisions, full or slow disks, clock steps, and outages of 20 minutes.
- Two copies of one craft, `add` and key changes under faults, MessagePack and TLS.
- Weights and velocities in `fields12`. In `lanes`, the rounding hides one batch in 90.
- On radios, the ten minutes of settling and the finishing of streams, in a fleet of over 60 craft.
- `score`, `bench`, `chaos` and `demo` from 0.3.0's docs, beyond that their options still exist.

## The check of 0.3.0

The saving protocol, settling and the links were all rewritten for 0.3.0. `wakemap chaos` comes from
the same authors, and may share their blind spots. So a model that wrote none of the product wrote a
second recorder and checker, and ran them against real craft. They were made for that check alone, and
were not kept.

In 29 runs of 6 to 300 craft, with 145,068 saved batches and 195,240 answered reads, no batch was lost
or doubled and no count was wrong. **The 30 s promise broke at 300 craft on radios**, after many craft
landed or started at once: agreement took 49 to 66 s. That and seven smaller findings are [below](#findings-1).

### The promises, and how each was held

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

### Method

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

### Runs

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

#### At 300 craft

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

### Findings

| | What was seen | What became of it |
|---|---|---|
| 1 | The digest changed 26.5 s after the input stopped, with the version and totals unchanged. It hashed the epoch, so a change of keepers changed it | Mended: it no longer hashes the epoch. Not seen again |
| 2 | On radios, after a power cut, an absent craft's last batches appeared 20 s after the boot, and settled 8 s later: 28 s of the 30 | Mended in part by a27661a: such a tail settles at once. It still appears after 22 to 24 s |
| 3 | Single streams' weights were off by up to 0.87%, and by up to 1.39% after a lost disk. The bound in the code had been 0.54%, and no page stated one | 678d84c had doubled the rounding on purpose, and each resume rounds again. [statistics.md](details/statistics.md) now says both. The checker took the new bound, 1.09%. Three streams passed even that, each after a resume, and within one more rounding. In 60 trials a resume had no bias (mean -0.01%) |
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

### Not checked

- Any commit after 183cfe6. Each run at 300 craft was made once, at about 135 rows a batch, and with
  fewer than one batch a second from some craft.
- Unsynced writes: a kill keeps the page cache, so nothing here shows that `saved` means three fsyncs.
- Separate machines, delay, collisions, full or slow disks, clock steps, and outages of 20 minutes.
- `add`, `discard`, key changes, stored data of older releases, MessagePack, TLS, and the feeders.
- Rows without a track id, tracks that span batches, and any traffic harder than straight lanes.
- That a restarted learner's state is exact, byte for byte. Only its sums were seen.
- One batch missing from the statistics of a stream of over about 90: the rounding hides it. The
  recipes keep streams short for that reason.

