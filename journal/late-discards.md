# A discard takes all until its craft hears

## The problem

A craft that hears of a discard late [learns its later rows again](absorbing.md#a-discard-that-comes-late). What it had given
back was noted on its own disk, so a restored disk gave it back again: 8,000 rows on a lane of 4,000. It kept only a minute of
rows while no craft was silent, counted 20 rows of overhead for each batch, could not amend a closed stream, and called
`adjtimex`, which the unit forbids.

## Options

| Option | Verdict |
|---|---|
| More signs of an old disk | Not built. Two scripts had each got past the one that there was |
| The command calls the craft, which cuts first; a craft out of reach is refused | Not built at first: the manual promises a late discard, and a faulty craft is often the one out of reach. [The refusal came later](#no-late-discard-is-always-exact) |
| The body lists the ranges given back | Not built. Ranges are positions on one disk, and mean nothing after a fork |
| **Rows go back only in the fold that raises the body's generation** | Chosen. The replicated body already says whether that has happened |

So a body must not heed before the rows are learned. It takes batches in its old generation meanwhile, off the map for up to
ten seconds, and those go back too. Each stream is amended by itself, closed or not: an heir absorbs either the old body and
gives its rows back, or the new one.

Small batches share a record of up to 200 rows. 140,000 rows in batches of 20 were all back 9 s after the heal; before, 120,000 after 47 s.

## Dates

At first nothing could be given back a second time, so a roster without ages was not heeded while a craft was silent, for up to five
minutes. An earlier date after that brought nothing back, which was worse than release 0.5.0. Now the disk notes from which
position it has given rows back, with the hash of the body that it last made, and gives more only into that very body. An old disk
never has that hash, so it cannot double a row. The wait is gone.

That opened a new way for bad rows to return. A craft takes the earliest date that it is told, and after a month a crystal that is
100 ppm fast tells one that is four minutes too early. So an age from another craft counts for 200 ppm less.

Only `adjtimex` says whether a clock is steered. The unit now allows it. One that is not copied again still kills for it, so
under any filter a child process tries the call first.

A first try did without the call: a batch from before a reboot had to be later by the craft's wall clock across the reboot,
and against the administrator's. It seemed to err only for a clock that was fast *and* lost time. An independent model showed
that a fast clock which is put right does just that, and that a second administrator's machine dated a discard at its own boot. Each
put 3,000 of 3,000 bad rows back. So rows from before a reboot without NTP still go to `other`.

## A backlog

A live feed says how long it has held each row, and a row from before the command is only counted. The ages are retained too, since a
backlog may drain before its craft hears, beside a second feed that has none.

After a power cut, the fleet's age of a discard starts again from 0. By that date, a discard of last year would take the backlog of every outage. My
first rule trusted the date while the discard was news to the craft's streams, and [that took a good backlog too](bugs/good-backlog-never-comes-back.md).
Now only a date that has come from the command by running clocks, or steered ones, takes a backlog, which the age's last bit tells.
Clearing it for a roster from the ledger was not enough: the checkpoint has ages too.
Without one the backlog is learned: a second `discard` mends that mistake, and nothing mends the other.

## No late discard is always exact

*Exact* means that the map ends with all rows that came after the command, and none that came before. The proofs use only this:

1. A group G of three craft beyond a cut must go on saving, and no message crosses the cut.
2. A machine without NTP or GPS knows its uptime, and not how long it was off. A row's `t` may be anything, so it proves nothing.
3. A pattern's count is exact once the fleet is quiet.

Fix every random choice. Until the heal, G's state then depends only on its inputs by its own uptimes, and the state outside only on when the
command was given. After the heal, the map depends only on those two states.

**Without a clock it is impossible.** The cut is at 0 s, G loses power at 10, and the command is at 60. In run A, G is up from 110 to 120. In run B it
is up from 11 to 21. In both it saves the same batch after 5 s of that boot, boots again at 121, and is healed then. Both states are the same
in the two runs, and so is the map. But the batch came after the command in A, and before it in B. So one of the runs is not exact.

**So it is for a backlog,** even if the craft hears at once. Let G be a feed's machine that does not reach its craft, and let it read a row where
it saved a batch. It then sends the same call at the same time in both runs. A design can only choose which of the two it gets wrong.

**In bounded state it is impossible.** G saves N batches of one size, each on one of two lanes, as the N bits of s say. Its state at the heal
depends on s alone. The command may prove to lie after any batch j, and the map must then give the first lane's count from j on. Those counts,
for all j, tell s. So no two s may share a state, which takes N bits, for a cut of any length.

These show that some runs must fail, and not that all of today's must. The limit of 240,000 rows is a choice. And the first two proofs take a
reboot before the command and one after it, while today the one after is enough. To date rows across that, every card would carry its machine's uptime,
every craft would keep on disk how its own compares with each, and the command would be dated by one that had stayed up. That was not built.

**With a lost disk it is only costly.** By the third argument, the keepers must be able to part the sums at every batch.

| Way | Result |
|---|---|
| Keepers get the rows | 6,077 bytes for 200 rows, or 1,150 rounded to a metre and 3 cm/s, where the step that they get is 24 (one sector of `fields4`). Tried with the rounded size, on 100 modelled radios of 2 Mbit/s and 8 km: the busiest channel went from 552 to 959 kbit/s, and agreement from 14 s to 23 (one run each) |
| The same, only while many are silent | Not built. A silence shows after 8 s, and the script that found this loses its disk after 3 |
| Keepers keep past bodies, and subtract | Tried on one lane, with a minute of good rows after rows that were 1 m/s too fast. After 10 minutes of bad rows, weights were off by 11%. After 100 minutes by 130%, and speeds by 0.46 m/s. After ten hours, 9 of 16 kilometres had no weight left. Rounding is relative to the whole |
| The craft ends its stream every so often | Not built. It bounds the loss by that period, and keeps a stream for each: inexact, and unbounded |

So even at the price of rows for keepers, two of the three faults would remain. The command therefore signs a discard only if its craft
cannot save unheard, which is one rule for all three (`admin/discarding.py`).

| The craft | The command |
|---|---|
| Answers it, or has sent news since 1.5 s after it began | Goes on, and waits until the craft's card shows the discard |
| Is out of reach, with at most one other, [retired or not](bugs/discard-overlooks-shut-out-keeper.md) | Goes on. A save takes two keepers, and one of them would tell it |
| Is retired, or no craft is known to run | Goes on |
| Otherwise | Refuses, and prints the same command with `--late` |

My first form ended its wait as soon as at most two craft were unheard, and took the discarded one for absent if its heartbeat was merely among the
last. A cut right after the command then took the later rows, in half the runs of a test. It now awaits the card of any craft that is not silent.

`status` would not do for this, since it calls a craft reachable for 8 s after a cut.

## A command that is cut short

The folder used to record a discard first. One that was never sent then waited there for the next command, and was a late one however well its
craft had been in reach. Now each craft's discard has a roster of its own, which goes first to a *messenger*: the craft itself if its API
answered, or else one craft for which the table above holds by its own news. Only then does the folder record it.

So at any step either nobody has the discard, or its craft has, or a craft in touch with it. One roster for all would not do: the first
messenger may be in another partition than the second craft. The folder does note the generation and the versions beforehand. Otherwise a repeat could
sign the same generation again, and [two of those make a third](bugs/two-folders-discard-one-craft.md) whenever they meet.

Left: a messenger other than the craft, which is cut off from it or dies in the second before it has passed the roster on. The command then says so, and the
discard is a late one. Closing that would take an order that is void unless the craft hears it in time.

## Leads that came to nothing

| Lead | Tried |
|---|---|
| A second discard races an amendment | `test_a_second_discard_may_come_while_the_first_amendment_is_in_flight`: exact, whether the amendment is saved or not |
| Two rosters of one version give 409 for good | 300 random histories of three folders and three holders, with 14 commands each. Every folder's next roster was taken. Ten such are in `tests/admin/test_restoring.py` |

## In the simulation

A simulation of its own ran the node's real learners at one craft, among all the other faults. Of 350 seeds, none brought a bad row back or took a good
one; one missed 30 s on radios, by [a slow queue](handing-over.md#storms). It has one boot of each machine, and so no reboot without a clock. It
found none of the faults above: real craft did.

## The price

Every craft now keeps 240,000 rows, about 12 MB of memory, where that was only while some craft was silent.

## All until it hears

The sections above describe release 0.6.0, and its proofs still hold. But relearning was 400 lines and 12 MB on every craft, it was exact in
none of the three cases above, and the brief allows no reprocessing. It also made a body change without a batch, so tokens had to name terms:
that gave 503 after a restore from copies that had every batch, and a stream took 17 s to settle after a late discard and restarts.

So the promise changed to one that sums can keep: **a discard takes all that its craft has measured until it hears.** The body's generation rises in
the first fold after that, and nothing ever moves back. The retained rows, the amendments and the ages of discards are gone, with both of those faults.

| Choice | Why |
|---|---|
| Without `--late`, the craft's own API must answer | A messenger can be cut off in the second before it passes the roster on, which a test showed. And a craft that "cannot save unheard" may still save before the roster comes from its keepers. Only its own reply proves that it heard now |
| `--late` names the absent craft before it acts | Their good rows until then go to `other` for good |
| A backlog is dated by the craft's uptime when it heard, or after a reboot by its wall clock. One that stood still while off takes as many seconds of a good backlog | No clock of another machine is needed, so `adjtimex` went too, and with it two mismatches: chrony without `rtcsync`, and the unit's filter on 32-bit ARM |
| A craft that is catching up dates only the command's own call | To an empty disk, last year's discard is news, and would take a good backlog |
| Each discard still has an id, and its generation is reserved | Two folders can give one generation twice. The second must still take effect when its craft hears |

I first meant to refuse a batch whose backlog nothing dates. But a craft that has ever been discarded cannot date any backlog after a reboot that loses the time, so each
power cut would have stopped its feed for good. Such rows are learned, unless [the sensor's clock dates them](the-last-losses.md#a-discard-and-a-reboot-without-a-clock).
