# A second reading of the changed tests and proofs

An independent model, which wrote none of this code, read what changed after 5e31211c in the tests, the checkers and the promises. It gave a verdict on each loss and wrong answer that was known at that commit.
A bug is closed if it is *fixed*, if it is a *limit* that no program could lift and the product says so, or if a useful *margin* holds the truth. Paths are under `tests/`.

Of the 21 rows, 17 are closed. Each of the other four is fixed for the case that was known, and keeps a narrower one that is open.
The reading also found four steps back from 5e31211c, which have since been mended. The fault tests are as strict as before, once two excuses were narrowed. Two measures of the benchmark are kinder.

## What is still open

| What | When | Test |
|---|---|---|
| A feeder's backlog counts twice | Its folder is copied, and its rows then go ahead of a claim that is held up for over 10 s | `feeder/test_copies.py` |
| A replay counts one row of a file again | That row lies alone, long after all the others, and another ledger replays the file live. To give it no watch is a choice, and nothing says so | None |
| One to five wrong rows of a gateway are saved | Its fault begins later, and its reports are six minutes apart or more. Their vessels' next reports had contradicted them | `readers/test_gateways.py` |
| A flow line runs along a wide island | Under about five vessels have passed on one side, and the fleet has no coastline | `model/test_gaps.py` |

## Losses and doubles

| Row | Verdict | What remains |
|---|---|---|
| A craft answers without batches that it has called saved | Closed: fixed, and a limit | [Calls that a lost page may list](../mending-what-is-sure.md#the-calls-in-doubt) are not counted. Nor are later ones whose piece is gone too, though a program could count those without their rows. Every read says so, and the craft that saved them refuses reads |
| A discard takes good rows after a whole fleet is restored | Closed: fixed, and a limit | An unmarked image, or two witnesses that both missed the discard. A command that finds the craft unaware says so. If gossip comes first, only the manual does |
| `discard --late` takes good calls in doubt | Closed: fixed, and a limit | The craft retires before any other learns that it heard. The replies say `assumed` |
| A bad backlog escapes a discard | Closed: refused, and a limit | Every clock that dates it is fast. The replies say `assumed`. The proof does not cover a feeder of 0.8.0, whose `watch.booted` is not read |
| A feeder's backlog counts twice | **Open in part** | The known case is fixed. So are a clone that has another address for its craft, and a call that outlives its turn. The late claim is above |
| A pipe's first rows count again | Closed: fixed | No test has a feeder of 0.8.0 there |
| Rows that were fed as a file count again | **Open in part** | UDP, TCP, a radar's log, a file of one scan and the rows of an outage are fixed. The lone row is above |
| The map goes on without some detail | Closed: fixed, and a limit | A backup that comes after the pieces are dropped. The status says so |

A dead owner's old watches had no row, and are fixed too. A feeder that stops just as an owner dies can lose a second or two of reports. A living owner gives it the same inputs, so that limit holds.

## Wrong answers

| Row | Verdict | What remains |
|---|---|---|
| A shared lane reads half | Closed: margin | The figure is still one part in as many as share it. On six fresh seeds each, all margins of two, three and four craft held, from 0.25, 0.16 and 0.13 of the truth to at most 2.7 times |
| A lane reads too low after silences | Closed: margin, and a limit | Silences as short as a lane's own gaps give a thinner lane's rows |
| A gate counts vessels between two berths | Closed: margin, and a limit | Without ids, a gap that chance explains. One of two such cases held only 89%, in nine worlds. Slow traffic, and berths at the rim of the watch, were not measured |
| Counts of the present miss by up to 4% | Closed: margin | **That seed still misses.** It is the worst of 200, and 98% of fresh margins of its kind hold, so it is the tail that any 95% margin has |
| Batches that are learned apart bend counts | Closed: fixed | Such a batch is refused with its cause |
| A gateway's wrong rows are saved | **Open in part** | A source that keeps talking sends none at up to five minutes apart. One that falls silent gets its first reports past, which is a true limit, and the feeder says so. The rest is above |
| Wrong courses are saved | Closed: fixed | Five degrees pass. That is the stated tolerance of a check of input, and has no proof |
| Two flows become one in a tide | Closed: fixed | On three fresh seeds, flows of 4 and 6 m/s or more stay apart. Those of 4 and 5.5 join, as they mostly do in still water |
| `mean_cov` holds 88 to 91% in a tide | Closed: margin | Nothing. The test bounds its width, with and without a tide |
| `last_watched` is over an hour off | Closed: margin | The exports and the map's shading give only the best guess, and the manual says so |
| `match` finds a third | Closed: fixed, and the rest is a rate | It finds about 70% of what the best test does, after a day or a week. That best is known only for an invented estuary. In New York it finds a third of those that speed, as before |
| A flow line runs along a narrow island | **Open in part** | Islands of 160 m are fixed. The proof for narrower ones is about summaries, and not about rows. It holds, since any bounded summary has a finest scale, and the line is within 65 m of the shore. The wide island is above |
| Velocities err more on a narrow radio | Closed: margin | In the old test's world, the regions hold 97% of the means, and are 1.4 times as wide |

A closed lane that stays `active` after a relief had no row. It is fixed within the relief's box, and is a limit beyond it, where its margin begins at 0.

## The steps back

| What had become worse | Now |
|---|---|
| A craft with a new card never saved if it had one neighbour, even in a fleet that had never had a discard. Nor did two such craft side by side | They save within 2 s. If two of three craft get new cards, they await `wakemap keys`, and the promises say so |
| An image that was marked with `wakemap restored` took good rows, and `keys` then took them off the map without a word. Before, it kept them and said so | The mark renews the doubt |
| Status, events and tokens could trail a fuse without bound. The test of the former bound had no successor | They trail by at most 10 s, and a token waits 2 s. Both have tests with a fuse that never ends |
| For a while, a wrong gateway got each vessel's first report past, and its test demanded that | Only one that falls silent does |

The first was missed because the storms' craft never move to a new machine, and the simulation of discards ends each heal with a command.

## Fault tests and checkers

| Change | Verdict |
|---|---|
| The storms excuse a batch that a lost page may list | Right, but it was **wider than its proof.** A page that was back on a disk still excused it, and nothing bounded the round in doubt from above. Both are now checked. None of 2,000 fresh storms used the excuse |
| They empty a craft that refuses reads for a lost page | Right, since the manual says so. But one such craft gave **all others another minute** to count what they owed. All must now have counted it first |
| They check each 410, and excuse no keeper's second copy | Stricter |
| Storm 398, the late backup, tangle 10487 and the power cut under a duty | Their marks are gone, and their bounds are the promised ones |
| Three scenarios assert that no body is given up early | Stricter. The mend of a late backup had let three mutants survive, which the test suite found and this reading missed |
| Stations in the storms | No change for a fleet without them |
| The independent checker compares `left_out` | Stricter |
| The judge of discards lets a retired craft's good row be taken | Right. The excuse is the case of its proof, and each reply must say `assumed`. Plain sensors' craft now have wrong clocks, and forget |
| The test that no command takes the rows since a restore | It went with the holding back, and hid the second step back. Marked and unmarked images now have tests |
| The feeder's tests send vessels at rest | **An easier workload:** none ended a feeder while its AIS waited for the check. `feeder/test_waiting_reports.py` does, and passes |
| A live radar's held-up rows may be set aside | Turned round, and rightly. They may be a file's, and each must be saved or in the named table |
| Tests of owners' watches | Stricter. The new ones fail on the old code, where rows are lost |
| Tests of shared maps, waiting events and fusing ahead | Each has a successor in `node/test_cut.py`, which also draws random orders of steps and fuses |
| Tests of 429s | Stricter. A crowd is refused by the third turn, and before any body is decoded |
| A test of replacing stops craft, where it cut their links | As strict. The same three craft hold the batch |

## The model's tests

| Change | Verdict |
|---|---|
| Margins of shared lanes, excerpts and old bodies | Stricter. Their tops may be 2 to 4 times the truth, for 4 to 35 |
| Three or four craft that share a lane had no test | Their margins began at 1 to 7% of the truth in most worlds, and 6 of 28 ended too low for the present. That is mended, and tested |
| Seed 160164 need not hold | Weaker, and rightly. Its miss is bounded, and 30 lanes of its kind must hold 93% |
| `last_watched` need not be within an hour | Right. The margin must hold 97%, and its width is bounded. One of those bounds was set after it was measured |
| `match` was taught four days, for one | **Weaker.** The case of one day came back as an expected failure, and has since been fixed |
| A narrow radio need not learn as fast as a wide one | Right. The margins, their widths and the error are bounded |
| Tests of ranges on screens use lanes that two craft see | As strict. One sensor's margin is no longer wide |
| A river's flow line may leave its empty middle | Right. The old assertion was the bug |

## The benchmark

| Change | Verdict |
|---|---|
| A save is timed from its submission, and not from when it was due | **Kinder.** It leaves out the harness's lateness, which is printed. Freshness and queries still include that |
| A share of a core is charged by processor time | **Kinder.** On a fifth of a core, a craft may use 4 ms at full speed, on any cores, and pays nothing while it awaits its disk |
| Operators and watches run in more processes | It takes the harness's own queue out of the times |

[The method](../benchmark-method.md) names the first two. Old code must be timed under the new harness before any of these figures is compared.

## The promises

| Change | Verdict |
|---|---|
| A craft's reads never go backwards, with no exception | Stronger |
| A read has its craft's own batches, its token and all earlier events | As before, by a reading of the cut and by its tests. The overview of `/v1/fleet` could be older than its token, which the test suite found and this reading missed |
| A craft that is being read shows another's new shape up to 10 s later | Weaker, and within "some seconds". It comes out of the 30 s for agreement, and a digest can change so much later after the last batch |
| A seventh wait: a bad disk on a new machine saves nothing until two craft remember | A longer wait in place of a wrong answer. A first start, a lost disk on the same machine and `wakemap up` do not meet it |
| A backlog that the clocks disagree on is invalid; a batch that the model fails on is refused | Refusals in place of wrong answers |
| A second sensor's late rows may be set aside | A refusal in place of a double. The feeder names the table |
| Equal digests need one release | As before. The digest now includes the release |

## What was not done

The new tests of pages, backups, owners, gateways, courses, tides, islands, reliefs and excerpts were run against 5e31211c, and each group fails there. The other fixes rest on expected failures that lost their marks, or on their authors' word.
The shares of fresh margins are their authors' figures, but for shared lanes and the narrow radio. The narrowed checker ran only on storm 398 and on the scenarios of lost pages.
The mends of a call that outlives its turn, and of an outage's rows, came last. Their tests were read, and not run.
No fleet was timed. The new tests of stations, backups, installing and upgrades were not read, and neither were the adapted copies of outside scripts.
