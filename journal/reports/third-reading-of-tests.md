# A third reading of the tests, and a trial of three designs

An independent model, which wrote none of it, read every change between 33d21218 and fa4ea2d2 to an existing test, to the lab and to the adapted bug scripts. It then tried three designs that nobody else had tried.
**No test was eased to hide a fault, and no trial lost or doubled a row. One new rule left a partition unhealed, which [is now fixed](#the-rule-for-large-fleets).**

## Tests

The paths are under `tests/`. No limit, seed or workload changed, unless the table says so.

| File | As strict as before? |
|---|---|
| `history/test_days.py` | It is stricter, by one assertion and one test. |
| `history/test_open_rims.py`, deleted | Yes. Its test is in `history/test_edges.py` with the same figures, and also checks the margin's cause. |
| `model/test_open_crossing_lanes.py`, deleted | Yes. `model/test_many_lanes.py` has the same rows and seed, and wants exactly 13 patterns where it wanted 7 or more. |
| `model/test_open_crowds.py`, deleted | Yes. Its world is one of twelve in `model/test_many_lanes.py`. |
| `model/test_grouping.py` | Yes. `is_pattern` now answers for each piece, so the test counts their groups, and wants the same numbers. |
| `map/test_hours.py` | Yes, but for the order of two rows. It still wants exactly those routes dormant. |
| `map/test_sensors.py` | Yes. It waits until the page has an age to show before it cuts the page off. |
| `feeder/test_pipes.py` | Yes. The pipe's five seconds now begin when the feeder has read it, and not before the feeder starts. The assertions are the same. |
| `node/test_downloads.py` | Yes. Its 0.6 s now pass on a stepped clock of asyncio, and not on the real one of uvloop, with the same assertions. It failed for each of three faults that were put into the source. |
| `node/test_floods.py` | Yes. A constructor has one more argument. |
| `node/test_health.py` | Yes. One assertion became a loop, and a test is added. |
| `node/test_openapi.py` | Yes. `/v1/events` is left out of the calls that must succeed at a craft. It must give 400 there, and 200 and 503 at a station. |
| `node/test_prometheus.py` | Yes. It has six more cases. |
| `test_extras.py` | Yes. `--help` no longer imports the commands, so the test loads each itself. |
| `test_imports.py` | Yes. Three new modules have their layers, and no old one moved. |
| `history/test_relay.py`, `model/test_fuse_work.py`, `readers/test_other_forms.py`, `readers/test_partial_faults.py` | They only gain tests. |
| `map/test_past.py`, `model/test_lanes_in_crowds.py`, `replication/test_crowds.py` | They are new since 33d21218, and later only gained cases, two of them expected failures with known issues. |
| `node/test_open_radio_waits.py`, `replication/test_open_bugs.py` | They gain three expected failures, each with a known issue. |

## The lab

The paths are under `src/wakemap/lab/`. Nothing changed in `dst/`, or in `chaos/checker.py`.

| File | As strict as before? |
|---|---|
| `chaos/history.py` | Yes, as the trial below shows. |
| `chaos/readers.py` | Up to 64 craft, yes, with the same draws. **Above that the workload differs:** each of the 20 operators knows 64 craft and not all, so it calls fewer at once when one is silent. |
| `chaos/trial.py` | The limits are the same. From 136 craft on, it asks for more maps at once at the end, so more are read within the same time. |
| `bench/measure.py`, `bench/plan.py` | Yes. The choice of the craft that are asked has moved, and is the same. |
| `accuracy/answers.py`, `accuracy/holdout.py`, `accuracy/scoring.py` | Yes. The same formulas have moved to `library/likelihood.py`. |

Seven real craft ran `kill`, `old-disk`, `image` and `restarts`, with 1,051 batches and 15,173 reads. Both checkers judged those four records, and 18 spoiled copies.
A copy had one count too high, one read set back, a stream's last batch hidden, or a `finished` count off by one. **All 22 gave the same vectors and the same verdicts, word for word.** The four passed, and all 18 were caught.

## The adapted bug scripts

| Script | As strict as before? |
|---|---|
| `unit_kills_craft_at_first_batch` | Yes. Only a path changed. |
| `exports_trip_their_readers` | Yes. It excuses one column, which holds words. |
| `direct_link_escapes_duty` | It is stricter, since the radio must now have sent in every case. |
| `discard_misses_queued_batches_of_feed` | Its verdict is the same, but **its set-up asks less:** the first rows may take 36 s, and not 6. [The slower first save](outside-scripts-on-0.9.0.md#the-adaptations) is still untraced. |

The two older adaptations are unchanged. The patch's earlier hunks are gone. The testers' own scripts now hold all but two of them, which were of their runner and its list of cases.

## Promises

The changes to `README.md` and `docs/` were read. These say less than before.

- "Equal digests mean equal answers" now excepts a status's `holding_back`, while craft differ on who is retired.
- A past day's `hours` is at most the time from its first watch to its last.
- Three wrong answers left the known issues, and part of two stays as a limit. A small place within 256 m of a watch's edge reads as partly watched. About twenty thin lanes can be mixed, as can a thin lane in a crowd.
- A craft follows at most 2,000 vessels at once.
- Refusals on radios are now known at a fleet's edge too, and not only after all boot at once. News on narrow, lossy links takes up to 32 s, for "about 30".
- A backlog behind one link is slow, a token can wait 36 s for its 410, and three waits are known among 1,000 craft.
- Where craft share computers, a batch's three disks may be on two of them. The promises already said so.
- A new known issue says that a thin lane in a dense crowd is not listed. So the known issues no longer say that none gives a wrong answer.
- In one harbour of 200, a lone patrol's `at` reads 3.5 to 6 times the truth, as in 0.8.0. Two kinds of world err over 4% more in velocity than in 0.8.0.
- A radar in clutter reads 0.89 and 0.80 of its vessels, where 0.8.0 reads 0.90 and 0.83. The accuracy figures are of new seeds, and the earlier 79 of 87 is still given.

## The faster readers

Both commits read 1,000 invented tables and 500 logs of NMEA, some of them longer than a block.
The tables had five delimiters, decimal commas, eleven forms of time, three encodings, four line ends, stray quotes, names over two lines, repeated headers, NULs and cut lines.
The logs had tags, loggers' times, RMC, Gatehouse lines, leaping clocks, the craft's own reports and damaged sentences.

**The 1,237 files that were read gave the same rows, fingerprints, keys, skips and notes, and the same 263 were refused.** Six refusals, each of a header that stands twice, name another of the columns.

An older feeder then half fed a file of about 42,000 rows to three real craft of this release. Today's feeder ran on it twice.

| The first half | By 33d21218 | By 0.8.0 |
|---|---|---|
| A spreadsheet's table, whose feeder was killed | Exact | Exact |
| A log, whose feeder was killed | Exact | Exact |
| A quoted table that was cut within a line, and grew | Exact | Exact |
| A log that was cut within a line, and grew | Exact | Exact |

## The map page

Three craft and a station got New York's week twice, moved so that daylight saving began within it. The second week lacked a day, and had a channel closed. Chromium kept Auckland's time.

- All 48 days of two gates and a zone matched the API, as did their totals and margins. The day of 23 hours showed as that, and the missing day as not watched.
- A zone that nobody had watched gave no figure. A craft sent its dates on to the station.
- Both events matched the API's text and local time after a reload.
- Names with `<img onerror>`, `<script>`, `&amp;` and `__proto__` stayed text in the list, the map, the panel and the log.
- A gate was saved at a craft with an operator's own key, reached the station, and was removed. The other places stayed as they were.

## The rule for large fleets

In each simulation, 8 of 130 craft were cut off, both sides saved a batch, and then one link returned. The promise is 30 s.

| The only link | Seconds to agree |
|---|---|
| Joins two ordinary craft, or ends at a station | 4.2, 5.9 |
| Leads to a second group, which has one link to a third | 4.5 |
| Ends at a craft with a new address, on the larger or the smaller side | 5.2, 5.7 |
| Ends at a craft that was added on the smaller side | 4.2 |
| Returns while 24 craft are off | 8.0 |
| Joins 68 to 107 craft, and all other links work one way, or the other way | 8.0, 8.8 |
| **Ends at a craft that was added on the larger side** | **Not within 100.** 33d21218 took 9.1 and 8.6. |

The smaller side's roster lacks the added craft, so it never sought that craft. The added one was in a crowd, so it left the search to them. A relay that is added to reach a lost group would meet this.
**[It is fixed](../a-crowd-round-a-slow-craft.md#a-craft-that-the-smaller-side-does-not-know),** and takes 9.0 and 8.6 s, or 10.2 s with an added station. `replication/test_crowds.py` has the case, and fails without the fix. The reader wrote both.
A link that ends at a retired craft joined nothing within 40 s. That is as designed, since such a craft passes nothing on.

Two of these cases first stalled, one of them tried on 33d21218 too, because the cut came 1.7 s after the fleet's first start. In the one that was traced, neither end had the other's address. They passed once the fleet had run for 8 s more.

## Not tried

No large fleet of real craft ran, since the machine was too busy. The rule was not tried where one-way radios and direct links mix. The page's missing rows, its density shades and its phone layout were not compared with the API.
