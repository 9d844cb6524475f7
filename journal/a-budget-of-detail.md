# A budget of detail

## The problem

Every craft relays every review. A new stream publishes 7 to 12 bytes a second in its first minute, and all streams of a new fleet do so in the
same few seconds. In a model of 300 craft on 300 kbit/s, a cold start without a budget fell 149 s behind, and with one 21 s.

## Options

`benchmarks/budget.py` folds 48 craft's batches once, and publishes them under each rule. All but the last have 3 bytes a second, which is the share of one
of 300 craft on 300 kbit/s. Each cell gives the right patterns and the RMSE in m/s, in the worlds `fields12` (12 patterns), `mixed` (8) and `patrol` (8), seed 8801.

| Rule | At 60 s | At 120 s | At 180 s |
|---|---|---|---|
| No budget | 12, 8, 8; 0.27, 0.13, 0.16 | All; 0.17, 0.13, 0.11 | All; 0.16, 0.10, 0.08 |
| A review waits until the credit covers it | None; 92 to 100% unanswered | 0, 1, 0 | 0, 8, 1 |
| A review goes, and is paid for afterwards | All, and a false one; 0.52, 0.24, 0.24 | All; 0.20, 0.12, 0.11 | All; 0.16, 0.10, 0.10 |
| **The same, with a first debt of up to 150 bytes** | All; 0.27, 0.22, 0.15 | All; 0.24, 0.12, 0.24 | All; 0.18, 0.10, 0.12 |
| With up to 360 bytes | 5, 3, 2; a quarter unanswered | All; 0.23, 0.12, 0.16 | All; 0.18, 0.10, 0.11 |
| With up to 150, and 6 bytes a second | 12, 6, 8; 0.27, 0.28, 0.16 | All; 0.28, 0.12, 0.11 | All; 0.14, 0.10, 0.09 |

**Saving up first was the wrong guess,** though `publish` was written for it. A young stream's pending review grows about as fast as its credit,
so it publishes nothing for minutes: `fields12` still had no right pattern at 300 s. Paying afterwards cannot starve, and needs no trial review at each batch.

The first debt is there for the channel, and not for the map: without it, 300 first reviews fall into the same second. It spreads them over 50 s.

Only reviews are charged. Counts must go anyway, and uneven batches could otherwise use up the whole budget.

From 300 s on, the chosen rule's RMSE was within 5% of that without a budget in all three worlds.

## The price, on a fresh seed

`python benchmarks/budget.py KIND 8802` gives the RMSE with the budget over that without. At no time were fewer patterns right.

| World | 60 s | 120 s | 180 s | 300 s | 600 s |
|---|---|---|---|---|---|
| `fields12` | 1.19 | 1.55 | 1.14 | 1.01 | 1.02 |
| `harbour` | 1.69 | 1.00 | 1.12 | 1.03 | 1.00 |
| `patrol` | 1.08 | 1.07 | 1.02 | 0.92 | 0.99 |
