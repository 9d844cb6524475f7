# An overload that did not end

## The problem

With 100 craft on two cores, 0.3.0 saved almost nothing, and went on like that after the inputs had
stopped. `wakemap chaos starved --craft 100 --world fields12` repeats it: fifty craft to a core, a
minute at ten times the load, crashes, a slow disk and heavy queries. With the harness on the same two
cores, the fleet saved 2.5 batches a second, of the 150 that two cores could save with no overhead.

Counting each craft's messages showed why. For one batch in a minute, a craft took 4 pings, 5 pongs and 4
votes or bids a second, and each vote is an fsync. Every delay was read as a fault: a commit that waited
a second for the processor was a slow disk, so the keeper said that it could not keep, and a late pong
was a dead keeper. Each led to a new term, with 21 votes. Those made the delays longer. Refusing batches
did not help, since batches were 2% of the load, and a craft that was always late never took one.

## Options

| Option | Verdict |
|---|---|
| Add the craft's own lag to each timeout | Not built. There are some thirty, and each new rule would need it too. Periodic work would not shrink |
| Cheaper refusals, or longer pauses in the client | Not built. A refusal takes about 1 ms, and all of them 6% of a starved craft's time |
| **Slow the core's clock by the lag** | Chosen. The driver already supplies the time, and no rule of safety depends on it. It replaces [the rule that slowed only the pulls](short-of-processor-time.md) |

The clock slows until ticks are 30 ms late by it, and at most twentyfold. Settling alone counts real
seconds, since its promise is made to people. Separately, a craft refuses for lag only within 10 s of its
last save.

| One run each, on a busy machine | Seconds starved | Saved a second | Longest without a save, s | Identical after the stop, s |
|---|---|---|---|---|
| Before; harness on the same cores | 130 | 2.5 | 136 | 161 |
| After; harness on the same cores | 120 | 19 | 22 | Not timed: a restarted craft was still importing |
| Before; harness on four cores | 170 | 50 | 29 | 33 after the last save |
| After; harness on four cores | 420 | 75 | 24 | 13 |

## Wrong guesses

- The first version of the run let the sensors drain their queues after the stop, and found 94 s. But
  6,400 queued batches are over 40 s of two cores at any efficiency. For a while sensors then dropped what they had not sent. They send it all again, and the time counts from the last save.
- The collapse does not appear while the harness has cores of its own and the host is quiet. It needs
  delays of over a second, and then sustains itself.

## The price

A starved craft is as slow to notice a real fault as its clock is, and others may list it as
unreachable. A craft that restarts among fifty to a core needs a minute for its imports.

## The restarted craft

The scenario used to leave the craft that it kills out of its limits, and waited for it to boot. Since 0.5.0 it does neither, and that craft breaks the limit.
`wakemap chaos starved --craft 100 --world fields12 --seconds 240`, two runs:

| | Longest without a save, s (60) | All identical, s after the stop (30) |
|---|---|---|
| A machine of its own | 175 | 17 |
| Two cores of a busy one | 189 | 48 |

In the second run only that craft missed the minute; the first run's details were not kept. It is killed every 80 s. On a fiftieth of a core its
imports take about 50 s. Catching up then took 40 s the first time, was cut short the second, and took 79 s the third. No count was wrong.
A start that imports less, and a catch-up that does not wait its turn behind gossip, are the leads.

## A first attempt

Two changes were tried together, in one run of the same command. The collector was off during imports, which takes 0.55 s of them to 0.45. And a craft's clock slowed at most threefold until it answered reads,
so that its catch-up would not wait for its own timers.

The restarted craft went 142 s without a save, and all agreed 37 s after the stop. No other craft missed the minute. That is better than 175 to 189 s, but one run on other cores, and far from 60, so neither change was kept.

## Giving way

Both leads were wrong. A boot takes about a second of processor time, so on a fiftieth of a core it takes most of the minute, however it is trimmed.
The fault was that the other 99 always had work. Their lag could not show it: with every craft runnable, a tick is late by one turn of the kernel's
queue, about 0.15 s, whatever has piled up. So the clock never slowed more than fivefold, and shedding began just where the lag stopped growing.

The kernel counts how long a thread has waited for a processor. A craft that waits over 15% of the time, and over twelve times as long as it runs, now
slows its clock and spaces its saves, by a factor of up to 20. It does so only while sensors offer batches, so that agreement comes first afterwards.

A second fault showed in the record. Under overload one batch is let in every 10 s, but a repeat of a saved call took that turn. A sensor that kept repeating could so starve
all fresh batches. A repeat is now answered without it.

One run each, of the same command, with the harness on the craft's two cores and one more:

| | Longest without a save, s | Of craft that did not restart | Saved | Calls with no reply | Identical, s after the last save |
|---|---|---|---|---|---|
| Before | 248 | 20 | 13,423 | 7,931 | |
| Waiting kept to 25%; one batch in 10 s from a factor of 3 | 45 | 22 | 15,167 | 566 | |
| The same, to 10% | 60 | 60, by repeats | 13,957 | 203 | |
| To 20%, at most tenfold, and only while offered | 43 | 31 | 10,211 | 457 | |
| The same; repeats take no turn, and saves are spaced by the factor | 62 | 10 | 16,042 | 517 | 12 |
| **The same, to 15% and at most twentyfold** | 26 | 14 | 15,244 | 303 | 10 |

In the last two rows the sensors also send their 6,400 queued batches after the stop, on the same two cores.

| Not built | Why |
|---|---|
| Running craft lower their priority | It cannot be undone without privileges, and would favour every other program over them |
| Fewer imports | The first attempt gained a tenth of a second |

**The price** is throughput under starvation: the queued batches took 558 s to save, and 300 s in the row before.
The first version [gave way to any program](bugs/busy-neighbour.md). It now takes twelve craft to a core, so a machine that several fleets share, or craft with a `--machine` each, gain nothing.
The tests are in `tests/node/test_crowding.py`, and `chaos starved` runs in CI with 30 craft. `tests/chaos/test_starved.py` has all 100, on request.
