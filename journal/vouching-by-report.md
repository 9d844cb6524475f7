# Vouching for each AIS report by name

**Problem.** An owner vouches for a square, and not for its reports. So a neighbour drops the reports that only it heard (K7), and one that takes over sends again what the owner had saved (K6).

**The attempt** is [a patch](patches/vouching-by-report.patch) on the real rules, with the receivers of `tests/feeder/receivers.py` and no network. Each feed's news names the reports that it has sent.
Nobody sends a named report again. One that the owner missed goes after the feed's own wait, with no weight. Three fresh seeds from 121501, away from the start and the end:

| Receivers | Share of the heard reports that are sent, today | By name | Copies of each, today | By name |
|---|---|---|---|---|
| 6 stand | 0.79 to 0.89 | 1.00 | 1.03 to 1.08 | 1.28 to 1.37 |
| 6 stand, with faults | 0.89 to 0.94 | 1.00 | 1.57 to 2.07 | 1.57 to 1.89 |
| 6 roam | 0.80 to 0.87 | 1.00 | 1.07 to 1.22 | 1.34 to 1.55 |
| 12 roam, sparse | 0.77 to 0.85 | 1.00 | 1.32 to 1.78 | 1.72 to 2.20 |

With two feeds, a takeover's doubles fell from 6.9% to 1.7%. A first try let the missed reports keep their weight, and read 1.3 to 1.6 of the vessels, since the owner's next row stands for the same time.

**Why it was not kept.** It ends K7 by making K6 worse: several neighbours send a missed report before any hears of another's. A half-deaf owner's lane fell from 1.0 to 0.88 of its vessels.
And no craft carries such names, so it needs a new register on the radio. That is [0.6.0's claims](shared-ais.md) again, which had an agreement before each send and [were dropped](owned-water.md) for their faults.

**What no rule can do.** Let a feed hear a report, and then hear nothing of the owner. In one run the owner sank before it saved the report. In another it saved it, and is out of reach.
The feed sees the same in both, and its disk is finite, so it drops the report in the first or doubles it in the second. [The longer argument](ais-that-counts-twice.md) has had a second reader.
That covers partitions that outlast the disk (a shorter one could be waited out, with a late map), and an owner's last moments. It does not cover a takeover while the owner's craft is in reach, nor K7. Those stay open.

**A second attempt** ([the patch](patches/missed-reports-in-turn.patch)) also has each feed say which squares it hears. A square's hearers then send what is still unnamed one at a time, 30 s apart. Fresh seeds from 160201:

| Receivers | Share sent, today | In turn | Copies, today | In turn | Latest report, today | In turn |
|---|---|---|---|---|---|---|
| 6 stand | 0.82, 0.86 | 1.00 | 1.01, 1.02 | 1.01 | 163 s | 230 s |
| 6 stand, with faults | 0.93, 0.95 | 1.00 | 1.67, 1.99 | 1.61, 1.78 | 168 s | 240 s |
| 6 roam | 0.84, 0.86 | 1.00 | 1.11, 1.18 | 1.07, 1.10 | 170 s | 240 s |
| 24 stand | 0.90 | 1.00 | 1.15 | 1.11 | 169 s | 298 s |

Vessels moved by at most 3%. **It fails for K6:** a takeover still doubles 15 s of rows, for 62, where K90 asks for 3. That is the time that news takes, so the names would have to travel in the saved step itself.
Like the first attempt, it fails four cases of `test_ownership.py`, as an independent model found: a half-deaf owner's lane reads 0.88 to 0.90. It also keeps the missed reports only in memory.
**For K7 it sends every report in this model, and was not built. That is a choice, and no proof.** The model's news is never lost. Real craft would need a register for the names, about 60 bytes a second at 20 reports, and for the squares that each feed hears, on a channel that is already full at 300 craft.
Nothing less than news of single reports can serve: an owner that missed one report of a square, and one that missed the next, say the same today, and their neighbour must act differently.

**Tests.** `tests/feeder/test_open_faults.py`, and the takeover in `tests/feeder/test_shared_water.py`, which has 0.6.0's limits again. All are expected to fail.
