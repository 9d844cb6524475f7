# Four faults of clocks, and what shows each

[Dating once](dating-once.md) has the design. Believing every clock would save 416 lines, but misread 19 of 30 mixes with a wrong clock, for 3, so the rules stay. These four each had evidence that they did not use.

## Empty batches

An empty batch without `t` was dated by its arrival, and its source's rows by their own clock. With that clock 25 s off, [half of the watch was lost](bugs/empty-batches-on-another-clock.md).

| Option | Verdict |
|---|---|
| Refuse such a batch | The manual allows it, and it is right for nearly every sensor. A late call would be refused at random |
| Count the empty batches as another source | A vessel that a scan missed would no longer pay for that scan |
| Shift them by the rows' steady lead | The earlier fix. Calls that were only late read double |
| **An empty watch follows its source's last** | Chosen. Its date lies between its arrival and that less the rows' lag |

If all calls are late, following is right too. If only those with rows are, they land on the seconds that an empty batch has just taken. That refutes the lag, and the next empty batch states those seconds again.
Nine clocks from 325 s behind to 70 s ahead, and seven ways of being late, give 300 watched seconds within 3%. A slow clock that begins with empty batches loses its lag of watch, once. An empty batch's date can be early by the delay of the last rows.

## A clock that is set back

Dates then step back into watched seconds, and rows without ids paid for those again. A first fix gave such rows only the share of their watch that was new. That also hit ordinary input, by its arithmetic:
a sensor that states ten seconds every second would keep a tenth of its vessels, and one whose empty batches state the watch first would keep none.

The evidence is narrower. A live batch cannot *arrive* before a time that its sensor has already watched, unless a clock was set back. Only such a batch weighs nothing now, with or without a watch. All three cases of [the bug](bugs/a-slow-clock-at-boot-counted-twice.md) read within 5%, for 1.5 to 1.7.

## A step among slow vessels

A moored vessel is where it was at any time, so only vessels under way can show a step. [Speeds and courses](bugs/slow-vessels-hid-a-clocks-step.md) told them apart badly. That entry held that places would need a history for each track.
One earlier batch is enough, from up to a minute before. A vessel that it has astern is under way, and one that it has in the same place is not. That replaces the test of courses.

Moored vessels with 2 m/s of noise in their speeds now show no step. These are the true steps that are found, of 20, by vessels at 1.3 m/s with 0.35 m/s of noise.

| Vessels | 0.8.0 | After 10 s of rows | After 40 s |
|---|---|---|---|
| 3 with ids | 3 | 17 | 20 |
| 5 with ids | 3 | 19 | 20 |
| 8 without | 2 | 8 | 16 |
| 20 without | 3 | 20 | 20 |

## A backlog among moored vessels

Noisy moored vessels outvoted those under way, and a backlog was taken for a slow clock. Leaving out the vessels that the tracker has at rest **did not mend it**. The others' noise, over 2,000 s of sailing, was minutes of lag.
But a backlog's rows go on exactly where a gap in their own tracks begins, and moored vessels show that as well as any. Such a row now votes for no lag, and the backlog has all its vessel time, for three quarters.

## What no craft can know

The proofs are in [dating once](dating-once.md#what-no-craft-can-tell-apart). In each case the product gives a margin that holds, or says what it does not know.

| Case | The two worlds | What the product does |
|---|---|---|
| Several wrong clocks, with no ages | A clock that is behind, or a backlog | Of 40 fresh mixes from 176000, six are over a tenth off or have a wrong state, and every margin holds. Five of them have a relief |
| The first batch after a boot | A slow clock, or a fleet whose clocks were fast | Only that batch is misdated |
| A step that under three vessels sail across, or six without ids | A step, or a late batch in which other vessels lie near those places | It keeps its dates, as a late batch does |
| A pause for an upgrade, without a watch | The vessels sailed on, or had just left. The body is the same | It loses at most the pause's vessel time, once, within the margin |
| A body of 0.6.0 with two waters | Either water was watched in those hours | The margin holds both. A lane whose hours that release had moved got no high reading, and read 0.2 to 5.2 for 10 |

A relief that states no watch is no longer taken to have watched a lane that it never saw. So the mixes that have one now demand that the margins hold, and all others still demand the figures.

**Tests.** `test_empty_batches.py`, `test_slow_boot.py`, `test_late_batches.py`, `test_clocks.py`, `test_lost_tracks.py` and `test_migration.py`, in `tests/model/`.
