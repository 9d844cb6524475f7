# What is open in 0.8.0

This is the working list for whoever carries on. [Known issues](../docs/known-issues.md) has the open bugs with their tests; this page adds the order and the leads, and
[the last check](the-last-check-of-0.8.0.md) says what has not been run. K numbers are those of the list of 0.7.0's known bugs. Each of the [testers' reports](reports/) ends with more leads. Delete each line as it is done.

## Worse than in 0.7.0

| What | Lead |
|---|---|
| Lists of boots grow for ever. [Nine of 2,000 fresh storms](fresh-storms.md) fail, seven for want of a page | [The shelf](a-shelf-for-old-pages.md) halved those. Pass on the heads at which reads stand |
| A clock's step is missed among fewer than about ten slow vessels, or without ids | [A history of places](bugs/slow-vessels-hid-a-clocks-step.md) |
| A radar without a `watch` that misses one lane's boats passes for relieved: 9.5 for 4.3 | [The fix](bugs/a-relieved-sensor-watched-on.md) stays, since a true relief is commoner. Their rows are the same |
| Where a file's vessels weave between sectors, a short lane with half its reports missing reads 0.84 for 1.00, and New York on 300 craft may read 4 to 9% lower | [The weighing](bugs/a-lane-that-sectors-cut-lengthwise.md) could take only the vessels that weave |
| A lane 300 to 350 m outside another file's outline reads 15 for 60, as nearer ones always did | The cost of mending [a sector's moving edge](bugs/a-lane-that-sectors-cut-lengthwise.md) |
| A noisy radar without ids loses tracks, and 39 of 44 `radar` worlds are exact, for 43 | [One patch](bugs/noisy-radars-lose-their-tracks.md) mends the tracks, but lists more wrong patterns |
| A patrol's density errs 1.55 times a central counter's, for 1.47, and 1.54 for 1.50 | [Two seeds](counting-however-observed.md#the-latest-scores), so perhaps chance |
| The first fuse of 300 patrols in one water takes 7 s, for 4 before [the fix of rims](bugs/a-young-lane-at-a-rim-reads-high.md) | `Exposure._at_points` |
| After a restore, a newer disk can bring discarded rows back | [Four cases](discarded-rows-that-stay.md), and a patch that took good rows. Seed 115 of the discards' simulation fails as the pinned 140 does |
| A tracker's table that names only some vessels by MMSI reads 60 for 120 | [No attempt](bugs/sensors-that-seem-to-watch.md); `Table._by_ais` parts it by row |
| Under a duty of 1%, a young line's retirement takes 12 s, for 3 | `node/test_tight_duty.py` |
| 300 craft take a fifth more processor time. Forecasts and gates take three to four times as long, as timed once on busy cores | [The costs](what-the-fixes-cost.md); `Stays._in_polygons`, for gates |
| An old feed is refused after about 3,600 calls while a craft is off | [A proof](waits-that-stay.md) that holds only for this design, by [its reader](reports/fixes-of-dates-and-old-bodies.md) |

## Losses and doubles that have a fix left to try

- **Saving:** K3 has had no attempt; a mend could count only the lost piece's rows. K18 had [one](waits-that-stay.md). Checksums on records would let a database itself be salvaged.
  [A patch](patches/write-a-callers-card.patch) ends saves into a finished round, and passes 150 storms. It is not in the code, since it reshuffles the storms that the tests pin.
- **Discards:** K12 can be narrowed by sparing later boots, but only the wall clock dates a boot. [More](a-discard-that-returns.md#what-is-left). That simulation has no radios, retirements or wrong clocks.
- **`feed`:** [two attempts](vouching-by-report.md) at K6 and K7 failed, and K90 waits on them. K7 needs a new gossiped register. Progress that is kept in the sums would close what seals leave open.
  Four [doubles around pipes](receipts-of-pipes.md), and the frame or tag that a pipe's restart cuts, have had no attempt. Nor have [a kill in a pipe's first second](bugs/a-pipes-first-second.md), and a plotter that rewords a radar's targets.

## Security

[What is left](what-no-key-can-do.md): K78, a save that is gossiped back, K80 and K85, each after one attempt; that at K78 only modelled the airtime. The proof for K82 under the present key holds only for a first answer.
K84's old `ca.pem` has had no attempt. API keys work after `--stolen` until they are replaced, as the command says. Refusing to date a key while clocks disagree would let one unset clock block a revocation.

## Wrong answers

- **The sweep** meets its 3% on the seeds from 161000, and misses it on those from 160000: 3.6% for the present, and 3.1% with `at`. The worst are 160164, 160154, 160049 and 160194. 78 and 79 of 87 worlds are exact on the last two sets of seeds, for a target of 80.
- [Counts that stay wrong](counts-that-stay-wrong.md) has the state of each K number, and of the later finds. K32 and parts of K36, K47 and K48 have had no attempt, and the arguments for K26, K39, K41 and K42 no reader. That for K44 holds only for creeping faults.
- [Empty batches beside a clock that is seconds off](bugs/empty-batches-on-another-clock.md) had one fix, which was taken back. So were watching the time between hourly files, [twin tracks](twin-tracks.md) and a fix of K49.
- [A very narrow lane on a sector's cut](bugs/a-lane-that-sectors-cut-lengthwise.md) can read low, and [exact watches at rims](bugs/a-young-lane-at-a-rim-reads-high.md) did not mend that. In a grown file it reads high again once its craft watch other water; a ledger could keep its cuts. A radar's log beside an AIS file, and logs without ids that adjoin, have had no attempt.
- [Sensors that seem to watch](bugs/sensors-that-seem-to-watch.md): a radar in standby and one station's outage have had no attempt, and stray dates and late fixes one each.
- [A lane at a rim](bugs/a-young-lane-at-a-rim-reads-high.md) still rises by up to 8% after a glimpse. Reading the pixels at a tile's edge exactly mends some of that.
- [A far rush hour](bugs/a-far-rush-hour-moves-a-young-lane.md) moves a young lane, and [a young lane that needs a glimpse](bugs/a-glimpse-unlisted-a-young-lane.md) stays unlisted. Neither has had an attempt.
- [A clock that is set back a little](bugs/a-slow-clock-at-boot-counted-twice.md) is mended only for a sensor with a right clock of its own. [Pulses after a break](bugs/a-pulse-waited-while-its-watch-grew.md) have a patch that changes ordinary bodies.

## Waits

- K53 and K54 take just 30 s in the model, on one seed. K58, K62, K64, K66, K68, K70 and repeats through a relay have had no attempt.
- Two founders beside added craft save nothing, and [one attempt](waits-that-stay.md) failed. K60, a lost disk that awaits a craft that is off, stays.
- A craft decodes every large body before it refuses it, so among 700 callers a 429 took 25 s. It could refuse by `Content-Length` while the line is long.
- Among 300 real craft, [delays before a power cut](what-the-fixes-cost.md#300-patrols) are untraced. In an overloaded fleet, restarted craft took [four to six minutes](reports/the-core-among-300-craft.md#leads) to catch up.

## Tests

- **Seen, but with no test:** K74 and K76, each [seen once on a protocol that is gone](eased-tests-read-again.md); a lane that a merge unlisted, which did not repeat in twelve merges; K66 at the edge of contact; and the untraced leads of the last reports, such as [extreme dates at other craft](reports/the-core-with-clients-cut-off.md) that once made a lane of 16 read 24.7.
- **Still weaker:** the storms' wider window on radios, without which 38 of 38 passed (K91), and their excuse of a lost page (K96); no scenario demands a read of an image during its cut (K95). `test_duty.py` demands 79% of the share, for 85%, which is the cost of K86.
  Two expected failures of `chaos/test_limits.py` are not strict, since they lie at exactly 30 s.
- `chains.pml` has no reads, pieces, pages or hand-overs (K102). Its boots could also begin from an unsaved head, in which its reader found no fault.
- **Any change of replication reshuffles the storms,** and any change of it or of the model moves `chaos/test_limits.py` by 2 s. Run both after the last such change.
- Scenarios miss their 60 s of progress at a load of 150 on 32 cores, so run nothing heavy beside the suite. It takes 40 to 50 minutes, for an aim of 30.
- The outside scripts that made pages by a feed for each batch no longer reach the rules of pages.
- What flatters the figures (K99) is stated in the benchmarks, and is not mended. Their figures with a dagger, and the flash's daily writes, are still 0.7.0's. Nothing of K104's real hardware has been tried.

Fresh seeds begin at 163000 for worlds, and at 212000 for storms.
