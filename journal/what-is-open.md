# What is open before 0.9.0

This is the working list for whoever carries on. [Known issues](../docs/known-issues.md) has the open bugs with their tests, and this page adds the order and the leads.
[The independent reading](reports/reading-of-tests-and-proofs.md) says why each is not closed. Delete each line as it is done.

Fresh seeds begin at 180100 for worlds, and at 223000 for storms.

## Losses and doubles

The list is not finished. **Worse** marks what 0.8.0 got right.

| What | Lead |
|---|---|
| Storm 398: after 38 bad disks and a lost page, a blank disk answers without 8 batches that it had called saved | A mend that takes the pieces of the left-out summary's later boots ([the storm](no-head-without-its-pages.md)) |
| **Worse:** after a whole fleet is restored with old bundles, a forgotten discard takes a plain sensor's good rows | Only sums that are kept apart, or refusing writes until a command, [can close it](a-craft-confirms-its-discard.md) |
| **Worse:** `discard --late` takes a plain sensor's calls in doubt if its craft retires without a save | Let a later command confirm the discard |
| **Worse:** a backlog with no generation and no right clock escapes, where it stated `watch.booted`. It has no failing test | Only feeders of 0.8.0 stated that |
| A clone of a running feeder can send its backlog too | The original awaits its own turn before each call |
| A pipe's first rows count again if another ledger has sent them live | Ask `/v1/covered` about them |
| A replay by UDP or TCP counts a file's rows again, and so does a radar's log from another ledger | The ledger knows those hours, and uses them for pipes |
| A late backup brings back no detail | A second mend, since pieces are kept for a week |
| A dead owner's old watches can still vouch for shared AIS. One test lost 80 rows in 2 runs of 10 before [two mends](bugs/a-stale-watch-vouches.md), and in none of 20 after | The rule is a heuristic. Start at `Owners` |

No storm checks that a 410 is never false. The storms' excuse for a keeper's second copy is wider than its proof, and the 52 storms that could use it pass without it.
The 2,000 fresh storms ran before the last changes of `fetching.py`. The shelf has no parity, and an empty disk's fetching has not run among 300 radios.

## Wrong answers

| What | Lead |
|---|---|
| **Worse:** craft that share a lane's vessels out, and state no watch, read half. None of those 15 cases was won back, and four have useless margins | [Guessed watches](guessed-watches.md) |
| **Worse:** after a relief without a watch, a closed lane can stay `active`, with a margin that holds 0. Two copies that share each scan read half, within the margin | The same, and [the copies](scans-that-go-to-several-learners.md) |
| 77 of 87 worlds are exact, for a target of 80. That was scored with a fault of the seating that is now mended | Score again first. No fix has aimed at this count |
| Repeated silences among few vessels fall outside the margin | A high reading from the sum of a busy lane's long pauses |
| A gate between close berths; `last_watched` of patrols; seed 160164's present | [Margins](margins.md) |
| A wrong gateway's first reports, and a slow drift, are saved | Let a feeder claim its squares while its rows wait |
| Two flows merge in a strong tide, and a young tide's `mean_cov` is too narrow | Seat each vessel by its pieces' present speeds ([tides](tides.md)) |
| `match` finds a third of odd vessels; a flow line runs along an island without a coastline | Untraced; split a cell by a gap in its leaves |
| Batches that are learned apart bend a young map. It has no test | [The figures](refusing-doubtful-writes.md) |
| A repeated week still lengthens New York's list by a sixth, and crossing ferries by a fifth | [What is listed](what-is-listed.md) |

Margins became wider too. New York's gates reach 40% to either side, for 28%, also with a stated watch. A plain fleet's low edge fell from 0.77 to 0.39 of the truth.
The tide was mended in four small worlds, and the run of 48 patrols that showed it was not repeated. Moving worlds were not scored after the learner's changes.

## Tests and structure

- **The source grew.** Outside `lab` it has about 63,600 lines, for 60,553 before and a limit of 61,000. The designs deleted what they replaced, but spools, margins and new checks of input added more.
  `readers/` has three new detectors beside the old ones, and a pipe's road has many rules.
- **Six test files still patch private constants:** `admin/test_trust`, `feeder/test_pipes`, `lab/test_accuracy`, `node/test_downloads`, `node/test_server` and `node/test_store`. A few mutants swap one on purpose.
- Tests of delivery have not been searched for assertions on the learned map, which belong on recorded batches.
- The suite takes about 20 minutes, but has not passed three times running. [Its longest tests](three-pools.md) simulate 300 radios.
- Not begun: `docs/architecture.md`, the README's rewrite, effects as one value, the split of `model/publish/` and `members/`, aiohttp's public server, the field's words, and the index of `bugs/` and `patches/`.
- The table of waits in the known issues does not yet give symptom, condition and remedy. A merge of thousands of scattered repeats stalls its craft, and has no test.
- Tangle 10487 is late in one run of eight, and its expected failure can flip with any change of traffic. Two of `chaos/test_limits.py` lie at 30 s, and are not strict.
- `chains.pml` has no reads, pieces, pages or hand-overs. The storms' wider window on radios remains.

## Speed, and the rest of the release

[Where the time goes](where-the-time-goes.md) says what to do first: asked craft fuse the whole map, and cause the whole tail.
The benchmark's harness falls behind on a full machine, so it must be given its share before saves are timed there.

- A warm read among 300 standing craft that state no watch takes a third longer than in 0.8.0. New York's listing takes 28 ms, for 24.
- While a craft is gone and not retired, partial sums now add about 270 MB a year.
- Not begun: the sheet, the radios' load, [rolling upgrades](rolling-upgrades.md), shore stations, the map's past, the library, and the final check.
- `docs/benchmarks.md` still has 0.8.0's figures.

## Waits

**Perhaps worse:** on a busy radio, an empty disk's roll call took 38 to 103 s in three runs. [It is untraced](bugs/roll-call-awaits-missed-cards.md), and its test passes only because the recorded traffic has since changed. Any change of the model may turn that test red.

**Worse, or bad luck:** under a duty, 300 simulated patrols agree 58 s after a power cut. Two other seeds take 32 and 24 s. That test passed on 0.8.0 and on 5b3d4251, and is now an expected failure, which any change of the recorded traffic can flip. [It is untraced](bugs/late-streams-after-a-power-cut.md).

These are as in 0.8.0: two founders beside added craft save nothing, a lost disk awaits a craft that is off ([the attempts](waits-that-stay.md)), and among 700 callers a 429 takes 25 s.
Among 300 real craft, [delays before a power cut](what-the-fixes-cost.md#300-patrols) are untraced. An old feed is refused after about 3,600 calls while a craft is off.
