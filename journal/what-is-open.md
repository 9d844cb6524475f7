# What is open before 0.7.0

This is the working list for whoever carries on. The README has every open bug with its test; this page adds the order, the leads,
and what has not been run. Delete each line as it is done.

## A loss

[Storm 90567](bugs/pieces-on-a-card.md) left saved batches uncounted at 395db5d. Later changes moved that seed, so it passes, but the fault is not mended. It needs a scenario, and then its fix.

## Wrong answers that have a fix left to try

No speed work has begun, because of these.

| What | Lead |
|---|---|
| A slow sensor's first scan counts for little | Let `Weigher` start from a live watch's `seconds`, not `FIRST_S`. Then score again |
| The first AIS file in which no vessel reports twice | Let such a file state no watched time |
| AIS that is thinned to ten minutes reads high. It has no test | `_seconds` pays a whole gap at a berth. Use distance over speed, as `Weigher` does |
| A cropped file empties its ledger's water | Ask for under a third of the vessels at its edge, since a third gave no false alarm |
| 15 of 570 mixes of wrong clocks, several of which pass in 0.6.0 | Mixes 407 and 98 are untraced. Two other leads gained nothing: [dating once](dating-once.md) |
| A harbour's ids change, and gates read 6% low | A join that is steady without ids would let `patches/weighing-whole-tracks.patch` land. `ids-that-steady-the-join.patch` was refused, since the same batches must give the same patterns |
| 79 of 87 worlds are exact, for a goal of 80, on each of the last three sets of seeds | A short busy lane within a thin one: [swaps and slices](swaps-and-slices.md). `opposed`, `many` and `harbour` each lost a world beside 0.6.0 |

One unsettled `roam` world had 1.65 times a central counter's error, for 1.5. The rules for sparse AIS cost busy traffic 4%, which is untraced.

## Doubts about saving

- Storms 84539 and 179 each failed once on an intermediate commit, and were not traced.
- Read, and not reproduced: a silent craft's `Lacked` note never expires, and an heir confirms a second bequest whatever its checksum.
- The simulation's codec ignores how many batches a step covers, so no storm can catch a wrong count there.
- `images-of-most` on radios once lacked 16% of the vessel time, and now orders a settling first. That an unsettled stream was the cause is inferred.
- Two fixes have no test: a booting craft prefers the listings of one that has caught up, and its own settling goes first.
- A fork waits for a fine body while any craft is unheard, and `status` does not say so.

## For the radios

[300 real craft](three-hundred-real-craft.md) have run on one seed. The model's figures are in [the steady state](the-steady-state-on-radios.md) and [catching up](catching-up-by-radio.md).

1. **With `--duty 2.8` a fleet that has just booted is far behind.** A craft has no airtime in hand at a boot. Keeping its account on disk is untried. Measure a whole hour.
2. Patrols miss on load and airtime. A return fetches about 100 settlings of 2.4 kB. Make those smaller, and let several neighbours share a return.
3. Answers may borrow enough airtime to fill the channel, if all craft owe wholes.
4. A change of key crosses a line of slow radios in over a minute.
5. A power cut takes real craft 42 to 50 s, twice the model's time. The model's sensors repeat no calls. A heal takes 50 s among patrols, and 42 s along the strait. `patches/hurried-offers.patch` helps the second.
6. 3% of first saves take over 20 s. Sending a `Keep`'s answer twice is untried.
7. Full direct links need leaps: [bridges and thin lines](bridges-and-thin-lines.md). Tangle 88433 has gone from 9 to 31.5 s, which is untraced.

Not run on real craft: three seeds of any row, a return after 25 minutes, and a day-old fleet on the present code. `chaos --kbit` has not completed `restarts`.
Of the outside scripts, `frame_counter_wraps` now needs 42 minutes, and `duty_cycle` saves 261 to 272 of 300 when adapted, for 270.

## Not run on the present code

- The outside bug scripts at one commit. `patches/adapted-bug-scripts.patch` has their changes, of which the latest have had no second reader.
  `saved stuck` passed at d8aa0a1, `feed found` at 095cdd5, and the main job at 30bc77b. `answers` has not run since the dating changed.
- New York's gates, forecasts and next half hour, since a file's watch begins a scan earlier. The last needs 0.6.0 scored against the same truth.
- The accuracy of real craft that move, and the price of owned water in nats.
- An independent check of the final code, or with over 18 craft. `make test` on two cores.

Used seeds for worlds are 7101 to 7105, 55101 to 55103, 61201 to 61203, 81201 to 81203, 99301 to 99303 and 110101 to 115080.
For storms they are 60000 to 61999 and 70000 to 91999.

## Costs that have risen

| | 0.6.0 | Now | Aim |
|---|---|---|---|
| Lines outside `lab/`, after 1,100 were moved into it | 41,933 | 47,452 | 39,000 |
| `model/` | 8,912 | 10,744 | 8,912 |
| `replication/saving/`, with 90 lines that were only moved out of it | 3,753 | 2,590 | 2,502 |
| Lines cut from the feeder | | Under 900 | 1,000 |
| A cold fuse of 30 craft, on a busy machine | 20 ms | 36 ms | |

Three searches found almost nothing in the model that no test or score needs. Serving callers that state no watch takes 900 lines, so that promise and the aim conflict.
[Both protocols stay](two-protocols-stay.md). Half of a cold fuse is `Exposure.__init__`, and cores are fitted anew for each query.
Among 300 patrols, 10,000 points take 4 s, and the craft that answers holds 350 MB.

## The layout and the manual

The read service is still in `node/api/`. There is no glossary. The README's table and `docs/benchmarks.md` have 0.5.0's figures.
No second real harbour was tried, and forecasts err 1.7 times as much as a central search.
