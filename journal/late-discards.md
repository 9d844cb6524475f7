# Rows go back in the fold that heeds a discard

## The problem

A craft that hears of a discard late [learns its later rows again](absorbing.md#a-discard-that-comes-late). What it had given
back was noted on its own disk, so a restored disk gave it back again: 8,000 rows on a lane of 4,000. It kept only a minute of
rows while no craft was silent, counted 20 rows of overhead for each batch, could not amend a closed stream, and called
`adjtimex`, which the unit forbids.

## Options

| Option | Verdict |
|---|---|
| More signs of an old disk | Not built. Two scripts had each got past the one that there was |
| The command calls the craft, which cuts first; a craft out of reach is refused | Not built. Exact and smaller, but the manual promises a late discard, and a faulty craft is often the one out of reach |
| The body lists the ranges given back | Not built. Ranges are positions on one disk, and mean nothing after a fork |
| **Rows go back only in the fold that raises the body's generation** | Chosen. The replicated body already says whether that has happened |

So a body must not heed before the rows are learned. It takes batches in its old generation meanwhile, off the map for up to
ten seconds, and those go back too. Each stream is amended by itself, closed or not: an heir absorbs either the old body and
gives its rows back, or the new one.

Small batches share a record of up to 200 rows. 140,000 rows in batches of 20 were all back 9 s after the heal; before, 120,000 after 47 s.

## Dates

Nothing can be given back a second time, so a date that proves earlier comes too late. A roster without ages is therefore not
heeded while a craft is silent, for up to five minutes.

Only `adjtimex` says whether a clock is steered. The unit now allows it. One that is not copied again still kills for it, so
under any filter a child process tries the call first.

A first try did without the call: a batch from before a reboot had to be later by the craft's wall clock across the reboot,
and against the administrator's. It seemed to err only for a clock that was fast *and* lost time. An independent model showed
that a fast clock which is put right does just that, and that a second administrator's machine dated a discard at its own boot. Each
put 3,000 of 3,000 bad rows back. So rows from before a reboot without NTP still go to `other`.

## A lost disk: not mended

A craft that is cut off cannot tell a run with a discard at any one batch from a run with none, so all its messages are the
same. For the later rows to outlast its disk, its keepers must therefore be able to part its sums at every batch, in every partition.

| Way | Why not |
|---|---|
| Keepers get the rows | 6,077 bytes for 200 rows, or 1,150 rounded to a metre and 3 cm/s, where the step that they get is 24 (one sector of `fields4`). To two keepers that is 97 or 18 kbit/s, on a load of 21 |
| The same, only while half the fleet is silent | That rate in every partition, when saves need the link most. It misses radios and the larger side |
| Keepers keep past bodies, and subtract | Rounded cells and moved atoms leave garbage, as was found before |
| Spare streams or pieces that began after the command | A cut-off craft's stream begins at the cut, which is before it. Pieces have only their sensor's time |
| Refuse a discard of a silent craft | A craft is silent only after 8 s, and it would end late discards for all |

These are arguments and one measurement; none was built. The rows stay counted, in `other`, and the command says so of a craft that is silent.

## The price

Every craft now keeps 240,000 rows, about 12 MB of memory, where that was only while some craft was silent.
