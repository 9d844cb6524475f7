# What is open in 0.8.0

This is the working list for whoever carries on. [Known issues](../docs/known-issues.md) has the open bugs with their tests; this page adds the order, the leads,
and what has not been run. K numbers are those of the list of 0.7.0's known bugs. Each of the [testers' reports](reports/) ends with more leads. Delete each line as it is done.

## Worse than in 0.7.0

| What | Lead |
|---|---|
| Lists of boots grow for ever. [Eight of 1,750 fresh storms](fresh-storms.md) fail, seven for want of a page | [The shelf](a-shelf-for-old-pages.md) halved those. Pass on the heads at which reads stand |
| A clock's step is missed if all vessels make under about 3 knots | `Lags._sailed` could tell moored vessels by their places |
| A gate where two radar logs adjoin reads 16 for 30, where 0.7.0 read 20. A sensor without a `watch` that a radar relieves reads 5.4 for 8.9, where it read 6.7 | The feeder's shore of 300 m; probably K39 |
| `radar` errs 0.178 m/s, for 0.156, and 78 of 87 worlds are exact, for 79 | Both were scored before two late changes were taken back |
| Under a duty of 1%, a young line's retirement takes 12 s, for 3 | `node/test_tight_duty.py` |
| Forecasts and gates take three to four times as long, and a warm fuse among patrols twice. All were timed once, on busy cores | `Stays._in_polygons`, for gates |
| An old feed is refused after about 3,600 calls while a craft is off | [A proof](waits-that-stay.md) that holds only for this design, by [its reader](reports/fixes-of-dates-and-old-bodies.md) |

## Losses and doubles that have a fix left to try

- **Saving:** K3, where a mend could count only the lost piece's rows. K18 had [one attempt](waits-that-stay.md). Write a caller's `Reserved` before answering its roll call. Checksums on records would let a database itself be salvaged.
- **Discards:** K12 can be narrowed by sparing later boots. [More](a-discard-that-returns.md#what-is-left). That simulation has no radios, retirements or wrong clocks, and its seed 140 fails.
- **`feed`:** [two attempts](vouching-by-report.md) at K6 and K7 failed, and K90 waits on them. K7 needs a new gossiped register. Progress that is kept in the sums would close what seals leave open. [Smaller doubles](receipts-of-pipes.md) include `skipped-*.csv` and then its original, both with `--as-new`.
- **Untraced:** two lanes of retired craft lacked 60 and 40 rows ([report](reports/salvage-shelves-and-reserved-rounds.md)), and a merge unlisted a lane of 1,090 ([report](reports/the-core-with-failing-disks.md)). Totals were exact.

## Security

[What is left](what-no-key-can-do.md): K78, a save that is gossiped back, K80 and K85, each after one attempt; that at K78 only modelled the airtime. The proof for K82 under the present key holds only for a first answer.
API keys work after `--stolen` until they are replaced. A command could refuse to date a key while clocks disagree.

## Wrong answers

- **The sweep misses its 3%** on seeds 160000 to 160199: 3.6% for the present, 3.1% with `at`, and 1.4% for all time. The worst are 160164, 160154, 160049 and 160194.
- [Counts that stay wrong](counts-that-stay-wrong.md) has the state of each K number. K32 and parts of K36, K47 and K48 have had no attempt, and the arguments for K26, K39, K41 and K42 no reader. That for K44 holds only for creeping faults.
- By reading: two AIS files that go to different craft read far too high once only the first craft is discarded. `Weigher.lag_s` lets noisy moored vessels vote. Readers add the pieces' watches before a merge.
- [Empty batches beside a clock that is seconds off](bugs/empty-batches-on-another-clock.md) had one fix, which was taken back. An upgraded craft with two waters once read 27.7 for 10, where 0.7.0 read 22.8.
- A pipe with `--again` is averaged with other vessels' files. A retired craft's scattered calls read 0.73 once. A revoked key zeroes the backlog's gauges, though its alert fires.
- Watching the time between hourly files, [twin tracks](twin-tracks.md) and a fix of K49 were built and taken back.

## Waits

- K53 and K54 take just 30 s in the model, on one seed. K58, K62, K64, K66, K68, K70 and repeats through a relay have had no attempt. K74 and K76 are untraced.
- Two founders beside added craft save nothing (`added_craft_never_keep`), and [one attempt](waits-that-stay.md) failed.
- Among 300 real craft, two runs had [untraced delays](what-the-fixes-cost.md#300-patrols), and one craft reached 463 MB. Seventy costly reads of every kind at once took a craft to 540 MB, before they had to wait in line.

## Tests

- **No expected failure yet:** K70, K72, K74 and K76; the row of known issues that says "None"; the untraced and smaller items above; and storms 203216 and 205535, which exceed their memory. `added_craft_never_keep` has only the outside script.
- **Still weaker:** the storms' wider window on radios, and their excuse of a lost page (K96); no scenario demands a read of an image during its cut (K95). `test_duty.py` demands 79% of the share, for 85%, which is the cost of K86.
  Two expected failures of `chaos/test_limits.py` are not strict, since they lie at exactly 30 s. Storm 80774 is an expected stall with no bound.
- **Any change of replication reshuffles the storms,** and any change of it or of the model moves `chaos/test_limits.py` by 2 s. Run both after the last such change.
- Scenarios miss their 60 s of progress at a load of 150 on 32 cores, so run nothing beside the suite.
- `full_keeper_blocks_anothers_reads` passes only [as adapted](patches/adapted-bug-scripts-0.8.0.patch). The outside scripts that made pages by a feed for each batch no longer reach the rules of pages.
- The suite took 50 minutes on a busy machine, and three cases of `chaos/test_limits.py` 18 each.
- K99, K102 and K104 are untouched. Most of `docs/benchmarks.md`, and the flash's daily writes, are still 0.7.0's.

## Not run on this code

- All the outside scripts at one commit, their controls, and the races five times.
- An independent check of a record of 300 craft.
- The README's commands on two cores, the main job from a wheel and a git URL, and timings of `feed`.

Fresh seeds begin at 161000 for worlds, and at 211000 for storms.
