# Giving up on answers

[Seven storms](bugs/seven-storms.md) and two written scenarios showed five losses. Three had one cause: a craft concluded from time
what only another craft could know. It gave a page up after 15 s with all craft heard, and a fine body after 20 s, or an hour. But to hear a
craft shows neither that it hears you nor that it can publish. The same timers also made craft late: any silence of 8 s began them again, and
two of the first 250 or so fresh storms from seed 80000 on failed with craft that still awaited a page.

## Options

| Option | Verdict |
|---|---|
| Stop the timers while a roll call is open | It passes the one storm. A jammed keeper still loses its fine body |
| A keeper that is stuck says so on its card | Failed: a jammed craft's card does not spread |
| Each craft says, unasked, which fine bodies it lacks, beside the timers | It mended both scenarios in 35 more lines. Pages kept their timer, and storm 78074 was late while it awaited one |
| **A craft asks by name, and each answers that it lacks it** | Chosen. One rule for pages, fine bodies and heads, and no timer |

The question was already there: a card lists what its craft wants. A fine body now has a name too, that of its head's tip. The answer is one
new note. A craft gives it five seconds after the last holder's turn to show the thing, so a want that is met costs no answers. That time only delays an answer, and
never stands in for one. Answers stay on the cards of craft that are off, so a fleet in shifts need not be up all at once.

It replaced the clock of hearing all, the clock of hand-overs, the memory of when each head came, and the hour. Two rules of settling, for a fork and for a roll call, became one: a head settles when it is wanted.

**The hour was a loss too.** With one lost disk and the keepers off for an hour, a mend made the coarse body final. Now the fork stays until they return or are shut out,
and its rows are counted in `other` meanwhile.

**The first version lost vessel time too.** A keeper said that it lacked a fine body whose head was only set aside while a page came. It now says so only once that page is lost.

**A mistake on the way.** At first a craft wanted the fine body of its own last head while the next save was under way, since its disk then has only the later one. Filtering the want was not enough: it had
already asked its disk for a checkpoint. A tangle that takes 28.8 s showed that, by taking 36. One more byte in each head also took that seed, 10231, to 34 s, so it has little margin.

## A hand-over without receipts to trust

A retired craft remembered each item's receipt, and so told an heir that had lost its disk since that this was all. We first put the heir's boot in each receipt. That needed a second rule for
an heir that reboots when it is done. Now the items have one order, and the heir says which bytes it needs next. A boot forgets that, and the hand-over begins again. This is 35 lines shorter, and no
item waits for an fsync but the last.

Reading that code showed another hole. An heir was spared a head that it had only in memory. It now writes its replica down before it says that it has all.

## Mends that never ended

With pages given up sooner, fresh storm 80714 made a new mend of one craft every three seconds, for ever. A mend carries the tips of all its heads. One lay in a lost page, so no mend could be shown to contain the one before it. Yet
both had that page, and so were compared and counted, and mended again. A tip in a page that two heads share now needs no looking up.

## Four more from fresh storms

In 82977 two bad disks lost a page, and an old token with it. A writer sent no new page with its save, since whoever has the head before can seal the same one. Strangers do not have that
head, and fetched the page only seconds later. It now goes to the keepers like a piece, at 700 bytes every 32 boots. A retired keeper hands it over, too.

In 86786 a restored craft answered without two saved batches that its own copy held as a tail. Their keepers' disks were lost, and a roll call asked everybody but its caller. The caller now answers too.

In 88341 two copies took over a thousand scattered calls of each other's feeds in half a minute, and disks dropped pieces that the mend needed. A disk now keeps four times as many while it knows of a fork.
That moves the limit, and does not end it.

In 82434 copies of three craft had replaced every live address on the cards, and were then stopped. The three that remained never found each other. A craft now also tries the last eight addresses that cards have left.

## Three disks on one machine

A craft that had saved before did not wait for craft that it had never heard, so that `add` stops nothing. But a keeper can finish its first save with another machine before any card of that
machine has reached it. Its second batch was then saved on one machine, in three of twelve seeds. Only added craft are now passed over.

## `finished` beside a fork

After 500 boots beside a head that cannot be mended, a boot finishes its rounds, or `version` would grow for ever. A craft that had only the greater head then named rounds whose batches it lacked.

| Option | Verdict |
|---|---|
| Never finish | Right, but 90 kB more in the head each year, with no remedy |
| Finish once every craft has the second head | One that is gone for good blocks it, and a new disk is still early for a moment |
| Mend without the lost rows | For good, although an old disk may bring them back |
| **The head names the other's tips, and reads await them** | Chosen. They are given up like a page |

## What no protocol can mend

[Promises](../docs/promises.md#progress) has the proof for a call whose page is out of reach. Folding such a call into a new history from nothing looks like a way out,
since a union counts it once. But that union needs the very page, so if the page never returns, one of the two histories is never counted.

That two running copies refuse reads is not of this kind. No answer from a craft's own replica can be right there, but a roll call for each read could. It stays a known issue.

## Size

`saving/` was to lose a third of its 3,753 lines, and has about 2,500. But some 90 of those only moved to `members/own_card.py`, which is no cut. So the aim is missed by that much. What the timers and
receipts saved went into these fixes, and into saves on radios. The rules that could still go all spare airtime.

## `totals`

Craft with one digest once differed, and we blamed the order of adding. Four attempts at a test then passed on the old code: cells are rounded to few bits, so ordinary bodies add up exactly, in any order.
It takes a body that a restored craft has gone on from, which keeps remainders, with cells of very unequal weight. The run that failed was after a restore. Five such bodies give two or three sums.
