# Near or random keepers

**Problem.** A stream's keepers are chosen at random, so where radios have limited reach they are
several hops away, or out of reach. Near keepers had been rejected on a prototype's figures: after a
year of reboots they left 9, 21 and 53 streams at each craft, against 4, 7 and 15. They had never been
built. Commit `3de48aa` builds them on `411d302`: a craft is told its sector's centre, its card
carries that, and the nearest craft that answer become keepers.

**Choice.** Keepers stay random, but for other reasons than we had. Near ones change nothing where all
craft reach each other, or in a settled fleet with limited reach. They need a position that the
operator must supply, and a change to the cards. And they put all four copies of a fresh batch in one
place, where one storm or power cut can take them. **Where a mesh relays packets, or reach shrinks
after the fleet has formed, near keepers are better,** and that commit is the place to start.

## Real craft

100 craft, one run each, side by side as in [push or pull](push-or-pull.md#method). Every count was
right.

| Case | Keepers | Radio, kbit/s | Freshness p99, ms | Save p50, p99, ms | Cores |
|---|---|---|---|---|---|
| Calm | Random | 28.6 | 878 | 9, 20 | 2.07 |
| | Near | 29.2 | 871 | 10, 23 | 2.20 |
| `--reach-km 8`, from 35 to 55 s | Random | 53.4 | 2,078 | 10, 27 | 2.25 |
| | Near | 51.7 | 2,005 | 9, 22 | 2.11 |
| The 10 s after ten neighbours are killed | Random | 36.3 | 916 | 10, 28 | 1.92 |
| | Near | 37.4 | 876 | 14, 61 | 2.50 |

The outage cost each design two new streams, and left two batches of survivors unsaved. The last run
was slower before the kill too, so we put its times down to the busy host.

## The real core on modelled radios

300 craft at random places in 40 x 40 km, in that commit's `benchmarks/radio_model.py`, with `--near`
or `--random`. One run each.

| Case | Measure | Random | Near |
|---|---|---|---|
| Packets are relayed in hops of at most 8 km and 10 ms (`--hop-km 8 --rtt 0.02`) | Save p50, p99, ms | 66, 126 | **26, 28** |
| | Busiest and median craft, kbit/s | 807, 132 | **732, 122** |
| Reach falls to 8 km under load (`--fault range`), the next 15 s | New streams | 289 | **0** |
| | Batches saved | 93.6% | **100%** |
| | Busiest craft, kbit/s | 168 | 142 |
| | Freshness p99, s | 1.60 | 2.64 |
| The same, 15 s later | Busiest craft, kbit/s | 95 | 95 |
| 30 neighbours die (`--fault region`) | New streams | 4 | 2 |

The relayed case shows a larger problem than keepers. Gossip's neighbours are random too, so on a mesh
that routes, the craft in the middle carry fifteen times the load of a direct link, and over the 500
kbit/s of a slow radio. The model routes by fewest hops and balances nothing, which overstates this.
Near *neighbours* would be the remedy; they were not built.

## A year of reboots

`benchmarks/year_of_streams.py` in the same commit is an abstract model: 3,650 boots, with a share of
the fleet down at each. Figures are mean streams at a craft, with 2%, 10% and 25% down.

| Who is down | Keepers of a craft's other streams come last | Random | Near |
|---|---|---|---|
| Scattered craft | Yes, as in the craft | 3.4, 6.5, 13.0 | 3.3, 6.4, 12.8 |
| | No | 8.0, 19.6, 47.6 | 8.2, 20.1, 48.8 |
| One region | Yes | 2.2, 3.3, 4.3 | 3.0, 4.0, 4.2 |
| | No | 4.1, 4.7, 5.6 | 3.5, 4.0, 4.1 |

So our reason for rejecting near keepers was wrong. The prototype's figures match the first two rows,
which differ not in nearness but in whether a new stream avoids the old ones' keepers. Any fixed order
without that rule gives every stream the same few keepers, and one absent craft then stops them all.
