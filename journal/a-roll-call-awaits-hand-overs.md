# A roll call awaits hand-overs

## The problem

A craft with a lost disk asks every other what it had saved, and answers no read until all have told it. It did not ask retired craft. If both keepers of a batch were retired while they were off, its reads lacked a batch that it had called saved.
We had [kept that](waits-that-stay.md), because `retire` was the way to end the wait for a craft that has sunk. But it was a wrong answer after only one bad disk.

## Options

| Option | Result |
|---|---|
| [Await every hand-over](patches/reads-await-a-hand-over.patch) | In one of 16 runs the call ended between the hand-over and the coming of its head: the heir's answer was older than the bequest |
| **The same, and an heir answers anew** in the step in which it takes the last item | None of 40 runs failed. Chosen |
| Await one only if two are outstanding | Not built. With the other keeper's disk bad too, one is enough to lose the batch |
| Spare the craft that were retired before the upgrade | Not built. It would keep the wrong answer for exactly the fleets that exist |

## The price

A craft that has sunk must now be retired with `--stolen`, or every later lost, restored or moved disk awaits it. Saves go on, and the refusal names the craft and the command.
This is easy to meet. Our own recorded fleets of 0.6.0 to 0.8.0 each have a craft that was retired so, and an unpacked archive is a copy. We had not foreseen that they would wait. 38 scenarios expected `retire` to end the wait too.

## The caller's card

The card of a roll call reserves a round, so that the craft's next bad disk skips further. On direct links that card reached other disks only with a checkpoint, and [a power cut could take it](bugs/lost-disk-saves-in-a-finished-round.md).
A craft now writes it before it answers, which costs one small commit for each roll call. A craft whose disk fails answers without that, or [one full disk would stop the caller's reads](bugs/full-disk-blocks-roll-call.md).
