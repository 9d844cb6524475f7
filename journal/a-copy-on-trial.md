# A copy on trial

After a restore of every craft, a newer copy that was started late could double or erase batches. [Eras](a-restore-and-its-era.md) hid most such histories,
but three tests were still expected to fail.

## Why the copy must hold back

Restore a fleet twice from Monday's copies. The two histories are alike in every number that a merge could compare. All that tells them apart is that one is running, and the other
comes off a copy. Only the copy knows that, so no rule of merging will do, and no larger era.

| Option | Verdict |
|---|---|
| Order histories by the wall clock | Craft may boot in 1970 |
| Give each history an id, and let no two ids talk | Every link and every relayed frame would need the check |
| Treat every copy in a running fleet as an empty disk | Three folders moved at once would lose batches |
| Set the whole copy aside if its own craft has since had another disk | Loses an added craft's own batches, and needs a restart |
| Hold everything back, and judge it craft by craft | Chosen. The replica starts empty, so spreading needed no change |

A craft's history forks only at its own roll call, and none ends without every craft. So a copy fits if it heard the call that began that craft's present life. Any
disk that was never replaced has heard them all, and one such neighbour is enough. If it says that a call may still be open, the caller is asked, on a card. Having seen that
card, the caller cannot end without the copy.

## What failed

The first version set data aside whenever it could not get that word, since that can double nothing. And among copies, it went by the one that knew the most lives.
An independent model broke both within twenty minutes, with no disk lost:

| Case | Counted | Cause |
|---|---|---|
| Folders that were moved beside a witness older than they | 2 of 22 | Calls had no order, so newer looked like other |
| A whole fleet moved after a partition | 6 of 26 | No one copy knows every craft's latest life |
| The documented restore, on slow links | 13 of 15 | A witness had heard a craft's new call, while that craft's card still said that it was on trial |

Our storms had missed these, as they counted each copy as a bad disk, and forgave what a mixed restore dropped. Setting aside is a loss too. Now only proof leads to it, and doubt to a wait.
Each craft settles its own life, if need be from every craft's word. `python -m wakemap.lab.dst --moves` moves folders under the ordinary checker, at no cost in bad disks.

The same model then found that an added craft, which the restored copies did not list, stayed a witness of the history that the fleet had left. It had 20 later batches set aside.
A craft that sees a life whose call it never heard now vouches for neither. And a craft with no copy, which was retired and then handed over, brought a batch that had been
called `absent`. A restored fleet now opens no term for a craft that may hand over, so that call gets `unknown`.

A smaller mistake: the copy took each craft off its card's question once that had replied, so the reply vanished, and it asked again for ever.

## What is left

- Copies from two restores are judged craft by craft. A file that was fed through one craft in the first, and through another in the second, may count twice.
- A craft is restored twice while another's roll call is open, and the second copy is cut off just after it has asked a witness. `models/trial.pml` assumes that a witness passes the copy's card on.
- Such an added craft still misleads if it never meets the restored fleet before all the holders of a stream are moved, and that stream's craft had called the roll in the history that was left.
- A retired craft is told nothing, so its copy is not tried.
- A fleet that was started on empty folders has gone on. Copies that are then put in one by one are all set aside, with a warning. The manual says to stop every craft first.

None of these has been shown on real craft.

## Checks, and cost

`tests/replication/test_restores.py`, eight mutants, `models/trial.pml`, and the storms with `--restores` and `--moves`.
A copy waits for a round trip to a neighbour before it keeps or saves. A restored fleet needs a second exchange of cards among all, of about 12 bytes for each pair.
The card of a craft that has ever called the roll is about 10 bytes longer.
