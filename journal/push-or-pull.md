# Push, pull or both, in real craft

**Problem.** Pull was chosen over [models of push](gossip.md#options) that had no repair, no keepers
and no CPU cost. A fifth of pull's bytes are requests and headers, and most of a craft's CPU goes to
wake-ups, so a design with fewer messages might have won both. We built three into the craft.

**Choice.** Pull stays. Push in rounds wins 6 to 9% of the radio and a tenth or more of the CPU on
calm links. But it sends more under loss or after a kill, needs a shared clock, and makes saves
several times slower where craft share a machine. The other two win nothing.

## The rivals

Each is one commit on `411d302`. All passed the benchmark's check of counts in every run. The fault
tests were not run on them.

| Design | Commit | How it works |
|---|---|---|
| Rounds | `d780af7` | Each origin has a binomial tree, all rotations of one. Every 0.75 s of wall clock, all craft swap their new steps in log2(craft) levels, each sent as soon as the one before has come. One pull every second round repairs. If any craft misses anything, the round tells all, and they pull as before until a trial round is clean |
| Grid | `70e8e51` | Three axes, one bundled frame for each branch every 0.3 s, no clock. One pull a second fetches only overdue steps; after any miss, a second of ordinary pulls |
| Push-pull | `5405d9f` | A reply carries a pull in return, so three datagrams serve both directions. The tick is 1.6 times as long, for about the same freshness |

A pushed step must name the exact version that it applies to. A frame gives only the craft and two
bits of the count, and one checksum over the full versions tells the receiver whether it guessed
right.

## Method

```sh
wakemap bench --craft 100 --operators 0 --seconds 50 --warm-up 25 --seed 1
```

Four fleets ran side by side, one of them `411d302`, each on four cores of an AMD EPYC whose other
cores were busy. Bytes repeat within 2%, but CPU only within about 10%, and a save's p99 is rough. The
sensors' clock was set to half past a whole second, for [the reason below](#a-false-result). The runs
at 300 craft had 16 cores, one after the other.

- *A tenth killed* adds `--kill 0.1 --seconds 55`. Radio and CPU are of the 10 s after the kill, and
  the times of the whole warm phase.
- *Slow* is 500 kbit/s each way for each craft, a round trip of 80 ms and 2% loss. A process in the
  benchmark's private network held each packet back, on the same four cores.

## Results

Each cell lists its runs. Radio is the busiest craft's.

| Links | Design | Radio, kbit/s | Freshness p99, ms | Save p99, ms | Cores |
|---|---|---|---|---|---|
| Calm, seeds 1, 3, 5 | Pull | 28.2, 27.8, 27.6 | 868, 858, 952 | 16, 23, 198 | 1.88, 2.19, 2.13 |
| | Rounds | **25.8, 25.8, 25.7** | 900, 931, 926 | 132, 164, 156 | **1.67, 1.98, 1.83** |
| | Grid | 34.5, 34.3, 34.3 | 926, 936, 931 | 24, 54, 41 | 2.22, 2.73, 2.61 |
| | Push-pull | 29.0, 29.5, 29.4 | 904, 931, 912 | 15, 30, 25 | 1.71, 2.21, 2.10 |
| Calm, 300 craft, seed 1 | Pull | 54.2 | 897 | 16 | 8.99 |
| | Rounds | **51.2** | 951 | 158 | **6.07** |
| A tenth killed, seeds 1, 2 | Pull | 35.1, 34.7 | 882, 904 | 39, 22 | 2.35, 1.98 |
| | Rounds | 37.8, 38.3 | 1,474, 1,486 | 192, 161 | 2.18, 2.28 |
| | Grid, seed 1 | 46.7 | 2,267 | 52 | 2.67 |
| | Push-pull, seed 2 | 40.7 | 929 | 30 | 2.14 |
| Slow, seeds 1, 2 | Pull | 31.2, 30.8 | 1,491, 1,538 | 188, 125 | 2.73, 2.46 |
| | Rounds | 32.6, 32.4 | 1,632, 1,454 | 232, 157 | 2.98, 2.79 |
| | Grid, seed 1 | 41.2 | 2,394 | 394 | 3.20 |
| | Push-pull, seed 2 | 31.5 | 1,538 | 126 | 2.50 |
| Slow but with no loss, seed 3 | Pull | 24.4 | 8,497 | 2,194 | 1.65 |
| | Rounds | 26.0 | 1,252 | 139 | 2.04 |

Pull's last row is no fair run: it fell behind with no loss, while the fleet beside it, with loss, had
a freshness p99 of 1,409 ms. That run, pull's save p99 of 198 ms and the failed run under [tick
length](#tick-length) all had the same four cores, so we suspect other work there. Rounds do stay
clean on slow links that lose nothing, and are then lighter and fresher than pull is with loss.

The two runs at 300 craft were minutes apart on a busy host, so trust the 10 to 14% of CPU that rounds
saved side by side, and not their 32%.

## Why

- **Rounds are a barrier.** All craft work in the same instant, so on one machine a save waits for the
  whole fleet's burst. With a machine for each craft that cost should vanish, but the burst would
  move to any radio channel that they share. We measured neither.
- **One lost datagram spoils a round,** and a round at 100 craft has 700. At 2% loss none is clean, so
  the craft pull, and pay for the trial rounds too. A dead craft spoils every round until all have
  found it silent, 8 s later.
- **There was little to win.** We expected 15%. But the steps are most of the load and no design sends
  fewer, a pushed step needs a longer name than a pulled one, and the repair pulls remain.
- **The grid sends more datagrams than pull,** about 37 a second against 15 at 100 craft, by count. It
  is at its worst in a small fleet, since headers then weigh most; in the model it tied at 300.
- **Push-pull saves less than its count of packets says.** We had reckoned 3 kbit/s. With a tick 1.8
  times as long it sent the same bytes as pull in `benchmarks/radio_model.py`, and its p99 was 1.01 s
  against 0.85. The tick that restores the freshness spends the saving.

## Tick length

Pull on `411d302`, with `_calm_tick_s` halved or doubled, side by side on calm links (seed 2):

| Tick, ms | Radio, kbit/s | Freshness p50, p99, ms | Save p99, ms | Cores |
|---|---|---|---|---|
| 65 | 35.4 | 363, 470 | 57 | 3.08 |
| **130** | 27.6 | 693, 873 | 30 | 2.32 |
| 260 | 24.2 | 1,362, 1,704 | 23 | 1.98 |

Freshness is proportional to the tick. Doubling it saves only 12% of the radio and 15% of the CPU, and
misses the target of a second; halving it costs 28% and 33%. So the tick is the longest that meets the
target. A second run at 65 ms (seed 4) fell behind, with a freshness p99 of 4.7 s and two batches
refused. Its craft got less CPU than in the first run, so other work may have taken its cores.

## A false result

The first comparison, at 200 craft, gave rounds 50 kbit/s against pull's 43, and a rerun of the same
build and seed gave 59. Every round was clean. The steps themselves had grown: on `411d302` their size
depended on where in the wall clock's second the sensors' scans ended.

| Scans end this long after a whole second, s | 0 | 0.02 | 0.1 | 0.25 | 0.5 to 0.98 |
|---|---|---|---|---|---|
| Mean step, bytes (the same batches) | 13.0 | 23.1 | 16.7 | 13.1 | 13.0 |

Each component's last time was cut to a whole second, and just past the boundary it fell now on one
side and now on the other. The model has since been changed (`ac954a3`), but older radio figures may
carry this.
