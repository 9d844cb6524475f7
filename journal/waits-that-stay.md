# Waits and limits of saving that stay

Each has an expected failure in `tests/replication/`.

## Attempts that failed

| Bug | Attempt | Result |
|---|---|---|
| Two founders beside added craft save nothing | [Let added craft sponsor each other](patches/added-craft-sponsor-each-other.patch) | Both cases of `test_no_batch_is_kept_by_craft_that_a_lost_disk_would_not_await` fail. [The proof](details/promises.md#the-waits) says why, and [has been read](reports/last-fixes.md) |
| K18: reads lack own batches that only retired craft hold | [Let a roll call await every hand-over](patches/reads-await-a-hand-over.patch) | Two of 17 related scenarios fail, in which a craft that has sunk is retired. Every later lost or moved disk would await it, until somebody added `--stolen` |

A retired craft that has sunk and one that is off send the same: nothing. So K18 stays for as long as `retire` ends the wait.

## Old feeds beside a craft that is off

A sensor that ignores `pending` is refused after about an hour, while some craft is unheard. Accepting it, bounded disks, and every row on the map exclude each other.

Let O take calls 1 to n of an old feed while Z is off. For each k, O cannot tell this run from one in which it is an image, and had already saved calls 1 to k and one other batch with Z and a craft that has lost its disk since.
Those are two bad disks. Z then holds one sum of these k + 1 batches, so the whole is that plus calls k + 1 to n. Sums cannot be parted, so the running craft must keep n sums.
Release 0.7.0 dropped them, and left rows off the map. A refusal loses nothing, and a new feed ends it. No second reader has checked this.

## A model of chained boots (K102)

`tests/replication/models/chains.pml` has rules 1 to 3 of [saving](../docs/replication.md#the-rules-of-saving), and rule 4 without its reads, for two calls, four heads and three disks. It assumes the result of rule 6, as [its reader](reports/the-last-fixes.md#verdicts) noted. Spin finds no fault in its 845,551 states, and finds one with any of six rules removed.
A first draft had four disks, of which two went bad at any time, and had not ended after three million states. Now no disk is spoiled: each saved call must always be on three, and boots begin from whatever a bad disk could leave.
It was written from the rules, and shows nothing about the code. Pieces and pages are always at hand in it, so it leaves out just where the losses of 0.7.0 lay. No second reader has checked it.

## Not attempted

- **K3.** A mend could count a lost piece's rows alone in `other`. That needs a body of bare counts from the model, and would give the piece up for good, though an old backup may bring it.
- **K62 and K64** need a roll call for each read, and a provisional map.
- **The storms' wider window on radios** stays. It is part of K66. No test shows a need for it: 38 of 38 storms on radios, with seeds under 150, passed without it. The storms again give an answer 2.5 s and a fresh save 5 s, so that is all that is left of K91.
- **A cold start's first saves** (K66) have an expected failure in `tests/node/test_open_radio_waits.py`. Among 24 craft on 64 kbit/s, with padded toy bodies, the last takes 62 s, and 20 to 31 s on three other seeds. The 40 s at the edge of contact have no test: they were seen only in the model of 300 patrols.
