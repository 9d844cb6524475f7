# What a direct link can carry

**Problem.** [The fixes for slow links](spreading-on-any-links.md) had made two cases worse than in 0.5.0: [one link with jitter](bugs/poor-bridge-agrees-late.md), and links that traffic nearly fills.
The window was a guess from the timeout, which a queue and a long way both lengthen. The tangles had no limit on bandwidth, and saw none of it. They now have links of 128 kbit/s, and half a second of jitter.

Figures are from the simulation and the models, one run each unless a range is given.

## The window

It is the rate times 1.5 least round trips, and a moment, as in BBR. The rate is from the intervals between fragments that were sent together, as in packet-pair probing.
The receiver fetches as soon as half of the window is free. A fragment is lost once others of its burst, or of a later one, have come and no more follow.

| Option for the rate | Verdict |
|---|---|
| What a round delivered, over its time | Not built. On paper, jitter of half a second against a least round trip of 0.1 s shrinks it to nothing |
| The mean interval of a burst | The old rule. It measures jitter |
| The lower quartile of all intervals within a parcel | It mended both bridges. But at a window of one, every interval is a round trip, and the window stays at one: 85 s on 128 kbit/s with jitter and 15% loss |
| **The same, of fragments sent together; any other interval only if it is shorter** | Chosen. That tangle took 11 s |

A radio is *narrow* if fragments from all addresses together come no faster than 250 kbit/s. It is spared pings and extra pulls only while a quarter of that is in use.
Without that condition, idle craft on 128 kbit/s were four times as patient for nothing. With both changes, the six slowest of 230 tangles went from 47 to 85 s to 11 to 31, but for [one that stuck](bugs/long-bridge-forgets-its-pulls.md).

We did not pace the sender. A hub that had only ever received from one narrow link would have served thirty of them at the rate of one, and never learned better.

| One link between two sites, 66 kB each way | Least possible, s | Before | Now, three seeds |
|---|---|---|---|
| 128 kbit/s, a round trip of 1 s | 6 | 58 | 10 to 17 |
| 50 to 550 ms each way, 5% loss | 2 | 47 | 5 to 8 |
| 128 kbit/s, 1 to 2 s, 15% loss | 8 | | 17 to 24 |
| A hub and twelve craft on 128 kbit/s and 1 s, 100 kB each | 12 | | 18 to 22 |

## Chains

A long link that may be the only way has four pulls awaited at once, so that a lost pull costs a quarter of a round trip. While a long reply is on its way, the other end answers further pulls only with a reminder of it.
Before, each repeated pull brought the same wholes again. The last few lost fragments are fetched three times over.

| Seven links of 2 s, 33 kB | Least possible, s | With the window alone | Now |
|---|---|---|---|
| No loss | 10 | 25 to 32 | 16 |
| 15% loss | 12 | 48 to 69 | **35 to 36** |

With loss, nearly every hop still needs one round trip for its lost fragments, and one in three needs two. [An erasure code](spare-fragments.md) now spares them.
The tangles then allowed 15 s and three round trips of the slowest chain, if that was over 30 s. Nothing proves that need, so they now demand 30 s.

Seven of 800 fresh seeds missed that, [from ten causes](bugs/lossy-links-agree-late.md).

## Links that traffic nearly fills

`radio_model.py --craft 120 --kbit 60 --fault split`: at the heal each craft lacks some 75 wholes, or 92 kB. Steps and saves take 18 kbit/s, so it needs 18 s at least. It took 77 s in 0.5.0, and then over 90.

| Change, each on top of the last | Heal, s |
|---|---|
| The window; and a whole brings its last steps, up to a quarter of its size | 70 |
| Fetched fragments count as answers. Transfers share a narrow radio's window. Replies are three windows long, and checks rarer | Over 90 |
| Wholes go before fresh steps, which had filled those short replies | 72 |
| Replies of two windows; steps up to a tenth of a whole | 57 |
| The same without those steps | Over 72 |
| Narrow only while in use, with the usual round trip in place of the least | 80, 87 |
| The least again, where the radio is narrow; two seeds | 66, 82 |
| With the wait for a third keeper, which came meanwhile | **79** |

Longer replies, wider windows and more patience with missing steps gained nothing. Runs differ by as much as most changes, since each keeper that is wrongly given up makes a new term or stream, which all must then get.

**Our guess was half wrong.** Wholes do cascade, but most of those that were sent were needed. The rest of the time goes to idle links, as three fragments in flight keep a radio only 75% busy and more overflow its queue of a second,
and to the fleet's finishing of the partition's streams. The model is also harsh: there a settling can only go as a whole of 1,200 B, where a real one is a step of about 760.

**Open.** So this case is back at 0.5.0's time, and far from 30 s. The best run had a window of one on every link, by the fault that starved the link with jitter. A window of one only where a narrow radio has many links was not run to its end.
`tests/chaos/test_limits.py` shows it with 50 craft on 40 kbit/s. Real summaries are twice as large, but the difference over ten minutes is 130 B. Radios send that, as *leaps*. Direct links could, at the cost of landmarks in every craft's memory. This model's stand-in bodies cannot show it.

A later count among 50 craft on 40 kbit/s shows why no one change helps. In a heal of 50 s the links were 77% busy. Each craft took 25 kB of wholes that it needed for the partition, about as much again that was a new term
or already held, 23 kB of steps, and over a hundred cards. Saves, pulls and pings took a quarter of the link. With the inputs stopped it took 46 s. The link could do it in 30 s, but only with nearly none of that waste.

## What it costs

On a narrow radio that is in use, a dead keeper is given up after 2.8 s, not 0.7, and a link is checked every 12 s, not 3. In a backlog, fresh batches wait for the older wholes, by up to 32 batches. A whole is up to a tenth longer.

On fast links little changed. Among 300 craft the busiest sends 55.6 kbit/s, not 54.8; freshness p99 is 0.93 s, not 0.94; and a split heals in 1.0 s, not 1.5.
