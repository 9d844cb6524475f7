# Discarded rows that stay on the map

An independent model found these after [later boots were spared](a-discard-that-returns.md). A second discard mends each, but also takes the good rows since.
No rule was accepted that takes good rows which are spared today. The tests are the expected failures in `tests/node/test_sparing.py` and `tests/admin/test_withheld_discards.py`.

## A newer disk turns up

All craft in reach were restored, and one is then discarded. A newer copy has boots that none of them knew of. Their rounds are above the discard's, so they are put back.

| Attempt | Result |
|---|---|
| [Name the last boot that the others had seen](bugs/a-discard-spared-earlier-boots.md) | Kept. It mends the case of a blank craft, but here nobody has seen the boot |
| [Date each boot](patches/date-each-boot.patch), and trust no round against a plainly earlier date | It mends 1 of the 2 tests, since an inherited boot has no date. It breaks 2 others, in which a clock that is behind now costs good rows. An image may bring its old time with it |
| Name no round unless the craft is ready | Not built. The restored craft may be ready, and with no round a later lost disk costs good rows |
| Name the highest round that the others know | Not built. A restore can give such a round again, to good rows |

A lead: a discard could carry the craft's kernel boot and uptime. That orders boots with no wall clock, but only until the machine restarts.

## A fast clock, and a boot that nobody has seen

`--late` compares the date of a craft's restore with its fellows' clocks. If its own is ahead by more than the restore's age, that restore seems later.
Boots up to the last that others had seen are now taken all the same. One that began after it is spared. A fix needs the craft to know its fellows' time.

## A restored folder gives a generation twice

The craft and the folder are restored from before a discard, which is then given again. A newer disk has rows from between the two, in the same generation, and they stay.
Raising the generation when the rosters meet would be a third discard, which the craft hears late. `tests/admin/test_discarding.py` forbids that, so it was not tried.
A lead: generations that follow the time, so that two commands never share one.

## A craft is retired while its discard waits

A retired craft puts nothing back, so the discard would take its good rows too, and is never resumed. Every command now says so.
A lead: `retire` could refuse while a discard waits, unless the craft is stolen or its disk is lost.
