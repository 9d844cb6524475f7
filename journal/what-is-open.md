# What is open before 0.7.0

This is the working list for whoever carries on. The README has every open bug with its test; this page adds the order, the leads,
and what has not been run. Delete each line as it is done.

## Losses and wrong answers, first

| What | Lead |
|---|---|
| On radios, keepers get coarse pieces, so a mend loses vessel time | Fine pieces mend it (`coarsen` in `node/bodies.py`), but took the busiest channel from 71 to 92 kbit/s. Not tried: let pieces settle as heads do, and mend only from settled ones |
| Two running copies that each mend can leave rows in `other`, with only two bad disks | Storm 383. Seeds move with the core, so it needs a scenario of its own |
| After many bad disks a call stays `pending` where it should be `unknown`, and `settle` may never end | Its only holder is a head whose pages are lost. Of 2,000 fresh storms (60000 to 61999, with 1,065,036 saves and 12,656 bad disks) only 61299 failed, with calls that stay `pending` after 61 bad disks. Whether this is its cause was not traced |
| A craft that lacks a page does not pass on the head that it has set aside, so those beyond it differ until a heal | No test yet |
| A polygon that moves is kept as a disc | [Measured watching](measured-watching.md) |
| Rows without `watch` beside empty batches with one count as two sensors | |
| A file's rows carry no `seconds`, so a file that is thinned to minutes reads low | Weigh them in `feeder/watches.py`, and score New York again |
| A later file from two distant receivers raises an earlier lane's present | The cause is not known |
| A caller that says nothing and has a wrong clock is served worse than by 0.6.0 | [Dating once](dating-once.md). Run 0.6.0's mixes and clock tests, which gave no ages, to learn by how much |
| After a restore, `feed` exits 0 without the lost batches of a craft that is off | Only that craft can tell of its last boot's calls. Refusing stopped every grown file while any craft was off |
| A craft's clock that steps back beside one other live stream misdates its rows | No test yet |
| 24 receivers that roam read 0.80 to 0.90 of the true vessels, least at a cold start | [Owned water](owned-water.md) |
| Density from craft that overlap has 1.8 times a central counter's error | What is left is the cells' smoothing: [craft that move](moving-craft.md) |
| 77 of 87 worlds are exact, for a goal of 80 | Each piece's true lane would give about 80: [open water](open-water.md) |

[The tests that are less strict than they were](eased-tests-of-0.7.0.md) are to be put back, or shown to follow from the interface.

## Not run on the present code

- The outside bug scripts as a whole. They ran in parts, on earlier commits. `patches/adapted-bug-scripts.patch` has the changes that
  they need, and no second reader has seen it. Those of the late discard pass only because the command refuses them.
- The main job from `docs/deployment.md`, with its units. Six local craft took the New York week through kills and a restore.
- An independent check on radios, or with more than seven craft. Nothing has run with 300 real craft.
- The scores of moving craft and of the 87 worlds, which predate the last repairs to the model. Seeds 7101 to 7105 and 55101 to 55103 are used.
- `make test` on two cores. Its tests took about 1,170 s in all on a busy machine, and two run at once.

## Costs that have risen

| | 0.6.0 | Now |
|---|---|---|
| Lines outside `lab/` (the aim is 39,000) | 41,933 | 43,503 |
| `model/` | 8,912 | 10,011 |
| The feeder and its part of `node/` (the aim is 1,000 fewer) | 3,666 | 3,048 |
| A cold fuse, and a warm one, of 30 craft, mean of 87 worlds, on a busy machine | 20 ms, 10 ms | 36 ms, 13 ms |
| Folds of each batch, after a craft's first boot | One | Two |
| Bytes of a step | 2.86 | 3.0 |

Leads for fewer lines are the default for callers that say nothing (550 lines), `check_old_runs` in `feeder/migrate.py`, the locks
against a second radar, and runs that share a ledger. For the reader, cache `Traffic` and a stream's own probes in `Watch`.
Refit the codec's priors (`benchmarks/steps.py --fit`) before the release.

## For the radios

- A heal of 300 craft on 500 kbit/s takes 43 s in the model, past the 40 s that `chaos/test_limits.py` allows, so that case is an expected failure.
  On the same channel the core of 0.6.0 took 33 s, and chained boots at 66cc246 at most 40. These are single runs, and the cause is not traced.
- [The channel](a-channel-that-collides.md) is there, for real craft and for the fast model. [Keys](keys-without-handshakes.md) are only reasoned about.
- `model.publish` takes `allowance_bytes`, and nothing passes it yet. Give each stream a random first debt.
- Timeouts of saving follow `Reach.patience_s`. A save is a `wire.Advance`, and each craft has one slot of gossip, `home(craft)`.
- A new keeper costs a round trip, and the fine body and the piece afresh. That is not measured with craft that move, nor are the bytes of owned water.
- A craft that was laid up fetches pages one round trip at a time. A reply with the one link that is needed would be far cheaper.
- `World.places` gives each craft's position and whether it is on. In `bench` a docked craft's radio stays up, and in `chaos` craft do not move.

The forecast, gates and zones are not begun. `?at=` is built, but its accuracy on held-out days is not scored.
