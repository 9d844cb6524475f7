# What is open in 0.8.0

This is the working list for whoever carries on. [Known issues](../docs/known-issues.md) has the open bugs with their tests; this page adds the order, the leads,
and what has not been run. K numbers are those of the list of 0.7.0's known bugs. Each of the [testers' reports](reports/) ends with more leads. Delete each line as it is done.

## Worse than in 0.7.0

| What | Lead |
|---|---|
| Pages grow for ever. Joined craft differ or refuse while none has a page: storms 267 and 90567 are expected failures, and 4 of about 900 fresh ones fail so | [What a disk awaits](what-a-disk-awaits.md). [Its reader](reports/fixes-of-seals-and-agreement.md) calls parts of that a choice |
| A restored backlog can be dropped unsent, if three craft are restored too | Its seal can outlast rows that went to another craft. Seal only if all went to that craft, or give the seal their token |
| 300 real patrols agreed 30.8 s after a partition, for 23.9, in one run | [That run](what-the-fixes-cost.md#300-patrols) came before f600257e. Run it again |
| Under a duty of 1%, the first save after a reboot takes 5 to 13 s longer, and a young line's retirement 15 s, for 3. A hand-over without prompt echoes is still slow | Send the first greeting at once |
| The live check of single vessels skipped 3 of 900 good rows under 30 m of noise | `readers/strays.py` |
| Forecasts take three times as long, and a warm fuse among patrols twice. Both were timed once, on busy cores | Time them on an idle machine |
| `harbour` errs 0.442 m/s, for 0.408 | `LOG_UNFOLLOWED`, which radars need |

## Losses and doubles that have a fix left to try

- **Discards:** a copied disk forgets which boots followed its restore, since `Sparing.on_restored` empties its list. Keep each boot's own time of restoring, in `lab/dst/discards.py` first.
  K12 can be narrowed by sparing later boots. [More](a-discard-that-returns.md#what-is-left). That simulation has no radios, retirements or wrong clocks.
- **Saving:** K3, where a mend could count only the lost piece's rows. K18, where reads could await a hand-over as calls do. Storm 202802 lacks own batches after nine bad disks, probably since a second copy answered a roll call.
  The file of revocations could keep the last round, for a disk that is lost twice. K62 and K64 are choices.
- **`feed`:** K6 and K7 ([one attempt failed](vouching-by-report.md)), on which K90 waits. A pipe that repeats another ledger's rows. A killed feeder's copied backlog, and a stopped one's while its craft is off.
  A feeder that is paused for 30 s ignores a lost turn. [Smaller doubles](receipts-of-pipes.md).
- **The store:** `ledger.damaged*` is never read again. A move off a `noatime` disk passes for emptying. A `ValueError` of the core passes for a bad packet.

## Security

[What is left](what-no-key-can-do.md): K78 for other craft's streams, a save that is gossiped back, K80, K82 for true recordings, and K85, where an attempt failed. API keys work after `--stolen` until they are replaced.
A command could refuse to date a key while clocks disagree. The radio's cipher is now the project's own composition of library primitives, and has had no outside review.

## Wrong answers

- [Counts that stay wrong](counts-that-stay-wrong.md) has K16, K20, K21, K31 to K33, K38, K45, K46, K49, K72 and K103. K45's argument has had no reader.
- Two sensors of one craft without a `watch` add up. A pipe and a file of other vessels are averaged. A half-deaf owner's lane reads 10 to 15% high. Winding rivers read low without a coastline. K37 is mended only for absurd speeds.
- Untraced: a steady lane read 30 to 72 for 20 under a replay, a file and live AIS at once ([report](reports/the-main-job.md)). An aged fleet read 23 to 28 for 20, perhaps from the clock votes that are now mended. A pattern once left the list.
- Live AIS sentences are not held against their positions. A watch of all streams misses one that finishes while it is away. A revoked key hides a backlog from the metrics.

## Waits

- K53, K54 and K58 miss 30 s by 3 to 10 s in the models, and [the channel does not forbid better](the-last-seconds-of-agreement.md). K66 and K68 are untouched.
- After an upgrade, each stream's first step is as large as its whole, which filled the modelled channel for over 15 s.
- Two founders beside added craft save nothing (`added_craft_never_keep`). Repeated calls on radios took 39 s in one run, and 63 s in another. A mend of 6,000 feeds blocks its craft for 6 to 8 s. Storm 202049 mends 6 s late.
- K70, K71, K74 and K76 are untraced. K73 has only a possible cause.

## Tests

- **No expected failure yet:** the rows of known issues that say "None"; K20, K46, K68 and K70 to K76; storms 202049 and 202802; and the untraced and smaller items above.
- **Judged weaker, and not yet restored:** `leave_feeds` and the wider window on radios in the storms; `test_years.py`; `test_asides_under_duty.py` asserts that a case is slow; `test_trust.py` lost its shared host; one negative check of `test_map.py`.
  `chaos/test_limits.py` has four expected failures that are not strict, and its 50 craft should be a plain test. `test_duty.py` demands 79% of the share, for 85%, which is the cost of K86.
- `lab/sums.py` still copies the model's weights, within independent bounds only for rows with ids. Nobody has read that change, nor the mutants' scenario of dropped pieces.
- Any change of replication reshuffles the storms, of which about one in 150 fails. Run `test_storms.py` after the last such change.
- `full_keeper_blocks_anothers_reads` passes only [as adapted](patches/adapted-bug-scripts-0.8.0.patch). The outside scripts that made pages by a feed for each batch no longer reach the rules of pages.
- K89, K94, K95, K99, K102 and K104 are untouched. Of the documents' fourteen contradictions, 1, 2, 9 and 14 are mended, and the rest are unchecked. `docs/benchmarks.md` and the flash's daily writes are still 0.7.0's.

## Not run on this code

- All the outside scripts at one commit, their controls, and the races five times. Groups ran on various drafts.
- 2,000 fresh storms, and 300 real craft after a power cut. The main job passed twice on direct links, at 933a28e2.
- The README's commands on two cores, and timings of `feed` and the main job.
- A tester for the clock votes, shrinking watches, the ledgers' turns, the page's last changes, and the two last changes of `feed`.

Fresh seeds begin at 160000 for worlds, and at 203000 for storms.
