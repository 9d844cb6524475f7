# What is open in 0.8.0

This is the working list for whoever carries on. [Known issues](../docs/known-issues.md) has the open bugs with their tests; this page adds the order, the leads,
and what has not been run. K numbers are those of the list of 0.7.0's known bugs. Each of the [testers' reports](reports/) ends with more leads. Delete each line as it is done.

## Worse than in 0.7.0

| What | Lead |
|---|---|
| Two unnamed sensors with the same ids read 0.05 of their vessels, for 0.50 (K40) | Untraced. It came with [the new weights](what-a-row-stands-for.md) |
| Craft that overhear a retirement are silent for 40 to 114 s, for 11 to 15 | `group.py` awaits a key for `_AWAIT_KEY_S * _slow`, though no holder is heard any more |
| A hand-over under a duty takes 51 to 55 s, for 14 to 18 | A retired craft sends no frames, so `Bursts` gets no echo |
| A retirement on a young line at 1% takes 43 to 61 s, for 3. It has no test | Each question awaits the lengthened beat. `retire_under_duty` also takes up to 57 s, and once missed its 70 s on busy cores |
| Pages grow for ever, and pieces while a roll call or a hand-over is open | [Pages for good](pages-for-good.md) |
| Joined craft differ while none in reach has the pages. Storm 200144 fails so, 1 of 300 fresh ones | The same |
| 1,000 forecasts take 2.1 s, for 0.6, in one run on busy cores | They now always sail 1,200 s |
| One of three `harbour` worlds lost its exact patterns | It came with the change for K15 |
| On radios the worst delay is about 2 s longer | [Untraced](what-the-fixes-cost.md) |

## Losses and doubles that have a fix left to try

- **The store:** keep every record that checks out, and read `ledger.damaged*` again ([what it needs](a-ledger-written-anew.md#left)). The driver still takes an exception of the core for a bad packet.
  A move to another disk looks like a removal, so the craft goes on at the old path.
- **Saving:** K2 and K3 are only partly mended; a mend could count the rows of a piece that all lack. One rollback with many repeats leaves rows off the map. K1, K5, K9, K17 and K18 were not tried.
  An heir can call `invalid` a call that only the retired disk has. A mend whose pages exceed 2.4 MB cannot be sent.
- **`feed`:** K6, K7, K8 and K13. [The claims of pipes](bugs/a-slow-pipe-counts-twice.md) lost rows and were taken back. A damaged backlog log loses its unsent tail. A replay's backlog escapes `discard`.
- **Discards:** a forgotten one returns by gossip or after `--late`; feeding again undoes one; a retired craft's calls miss the map after an unconfirmed one ([leads](dating-a-discard.md)). K11, K12 and K43.
  The simulation has no discards with calls in flight.

## Security

K77 to K85 were not tried. K86 is half mended. A slow clock keeps a leaked key, clients without `ca.pem` trust a stolen craft, and `demo` gives its key to the browser as an argument.

## Wrong answers

- The sweep has 0.6% of all time's answers over a quarter off, 2.6% of the present's and 4.5% of `at`'s, for an aim of 3%. The last change was made on those same seeds.
- `overlapping_sensors_add_up`: the same vessels give nearly equal cells in several streams. A timetable after the clocks change needs a time zone.
- A pattern's `vessels` at an unwatched hour is an unmarked guess. Over 512 part-time squares lose their hours. A half-deaf owner's lane reads 30 for 41. `--as-new` after an upgrade probably halves `vessels`.
- K15 is mended but for narrow, crowded lanes. K16, K20, K21, K31 to K33, K37, K38, K44 and K49 were not tried.
- Readers: clock faults that only warn, multicast from anyone, and two guesses that latch (`take_positions`, and a pipe whose first line is NMEA).
- Under Hour, the map's list shows shares of all time (`legend.js`).
- `Operator.watch` never announces a finished stream. `--at "Monday 08:00-09:00"` means 17:00. An empty map's NetCDF has `time` 0. The cause of the pattern that once left the list is unknown.

## Waits

Added craft ([the proof](details/promises.md) holds only where the origin's bundle lacks the keeper), repeated calls that jam radios, restored radios, K53, K54, K58, K60 to K66, K68 and K70 to K76. K51, K52 and K59 are mended only in the model.
What is left of [the patch for patrols](patches/patrols-and-power-cuts.patch) mends no bug.

## Tests

- **No expected failure yet:** K1, K5, K8's two ledgers, K9, K18, K20, K30 to K33, K37 to K39, K46, K49, K53, K54, K60, K61, K63 to K65, K68, K70 to K76, K80, K82 to K84, and the items above that known issues gives no test.
- **Judged weaker, and not yet restored:** `lab/sums.py` copies the model's weights, so it shares their faults. `test_hand_over.py` dropped its case without a checkpoint. The shared-port test names the broadcast address.
  The storms' memory bound, their last save and `test_relay.py` were changed after failures. [Their reader](reports/last-fixes.md) accepts the last two. The bound needs only 1 kB a name, not 8; `may_refuse`, `test_years.py` and `test_tails.py` are weaker than in 0.7.0. `test_openapi.py` no longer needs a cut-off craft's 503.
- The outside scripts that made pages by a feed for each batch no longer reach the rules of pages. `full_keeper_blocks_anothers_reads` passes only [as adapted](patches/adapted-bug-scripts-0.8.0.patch).
- K89 to K104 and the documents' contradictions are untouched. Tests that skip by themselves, as for CDO and `analyzerjs`, still do so in CI.

## Not run on this code

- All the outside scripts at one commit, and their controls. On two late commits, 203 of the 208 cases of `keep`, `count`, `rows`, `admin`, `heal` and `serve` passed once, and all 63 of `saved`, `stuck` and `answers`.
- 2,000 fresh storms, any fleet of 300, the main job, and the README's commands on two cores.
- Every kind of world beside 0.7.0: 29 standing kinds ran on one seed, before the change for K15. So the figures in `docs/accuracy.md` and `docs/benchmarks.md` are mostly 0.7.0's.
- The one property test of a traffic as a file, a pipe, a live source and through each client. Five runs of every new fleet test on a busy machine.
- A tester for the last fixes of discards, of counting and of times cut to the minute.

Fresh seeds begin at 121000 for worlds, and at 201000 for storms.
