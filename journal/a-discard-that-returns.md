# A discard that returns after a restore

## The problem

Restored craft have forgotten a discard, and add good rows to the sums that hold the bad ones. When the discard came back, it took both: 5,000 of 5,000 good rows, in the scripts of independent models.
The first answer was for the command to withdraw it. That left the bad rows on the map, and could not stop a spare's disk or a fresh bundle from spreading it. Nor could it tell a forgotten `--late` from one still on its way.

## Options

| Option | Verdict |
|---|---|
| Refuse every command until `--late` is given | No. Revoking a key would then cost good rows |
| Restored craft save nothing until a command has come | No. The administrator's machine is needed only for changes |
| Withdraw it if the craft has saved since | Built first, with the faults above. It remains for a craft that is away |
| A third sum, of all since the restore | No. Every batch would be folded and stored once more, for ever, for a discard that may never come |
| **Take the whole head, and put the later boots' pieces back** | Chosen. A restore always begins a boot, and mends need those pieces anyway |

In the same scripts the map now has the 5,000 good rows, and `other` the 1,000 bad ones.

## Only once

[Relearning](late-discards.md) failed because a body changed without a batch, and a restored disk gave rows back twice. Here the craft makes a call without rows, for each boot.
Its feed is named by that boot and the generation, so the rule that counts every call once covers it. Tokens and keepers see an ordinary batch.

A mend may follow, with the history from before the restore, and it builds from pieces. So the fold also rewrites the pieces on its own disk, in the new generation.
Waiting for all mends instead would wait for ever on a sunk craft. A mend by another craft can still leave those rows in `other`, but cannot double them.

## Which boots are later

| Evidence | Needs |
|---|---|
| The boot's round is above the last that the discard names. A restored disk skips 1,024 rounds | A craft that answered the command. No clock, and no trace of the restore |
| The disk was put back, or found empty, after the discard's date | The craft's clock. For `--late` that is compared with its fellows' |
| The craft has obeyed this very command, which a rival folder's has since renumbered | Nothing |

Neither of the first two counts for [a boot that other craft had seen](bugs/a-discard-spared-earlier-boots.md) by the command.
The second errs towards learning: a late discard spares what a craft saved after a later restore, even if it had never heard. A second discard mends that.
A craft's first disk is a copy too, and counts only against a discard that the craft has confirmed. A disk notes at once that it has run: a backup from its first second had passed for a first disk.
My first rule wanted a date, and so took the good rows after a discard of 0.7.0, which a tester's script showed.

## Calls that come again

After a restore, a sensor may repeat discarded calls that have no ages. A discard therefore names the last call of its craft's four latest feeds. `wakemap feed` needs none of that, since its ledger notes the generations.
I first meant to take every repeat on a feed that was opened before the discard. But a sensor may stay on such a feed for good.

A ledger notes the old generation for a file that is fed before the discard returns. So for a boot of a later round, `/v1/covered` goes by whether its hours are still watched. After `--late` it cannot, and a second file of those hours states them again.

## In the simulation

`lab/dst/discards.py` runs the node's `LastDiscard` on the replication core, with bodies that list their rows. It has calls in flight, backlogs, plain and late discards, reboots, cuts, slow disks, a lost disk,
a rollback, and a restore of all with or without a spare. Its clocks are right, its links are direct, and nobody is retired. Three broken rules are each caught within 30 seeds. The rules as they are passed 330 seeds.

## What is left

- A discard with `--late` names no round, so only the disk that saved the later rows knows their boots, or [a copy of it](bugs/second-bad-disk-and-a-forgotten-discard.md). If it is lost, gossip takes those rows.
  So it does if every disk has dropped the pieces, after about 256 boots. A command holds the discard back if the disk is lost or away, provided that the craft had confirmed it.
- Bad rows that a restored craft saves from a backlog before it hears again are in the same piece as the good ones, and stay on the map. The manual's order avoids that.
- [Four more cases](discarded-rows-that-stay.md) leave discarded rows on the map.
- Repeats without ages on a fifth feed, or after `--late`, are learned.

## The price

Each boot writes one more record, of up to 11 kB. A discard adds up to 70 bytes to the roster. `batches` rises by one for each boot that is put back, and `measurements` does not.
