# A retirement that is cut off

This design has since been [replaced](handing-over.md).

## The loss

Nobody listens to a retired craft. So `wakemap retire` has the leaving craft hand over what they have saved, then signs
the roster, and then delivers it. In between they fold nothing. That was only in memory, and for a minute.

On [five machines](separate-machines.md#the-fifth-round-a-power-cut-at-each-step-of-retire), the command was held after the signing, and the power of
all was cut. The ten leaving craft booted and saved again, some only with one another. Twenty seconds later the command was
repeated. The folder already had the retirement, so nothing was handed over, and the roster took every fine body of those
streams. Counts were right, as gossip had been quick enough, but `exact statistics` was broken for good.

A review had seen the gap, and left it since "the two are seconds apart". After a power cut they are as far apart as the
administrator is slow.

## Options

All but the last fell to arguments.

| Option | Why it lost |
|---|---|
| Keep "fold nothing" on disk, with no end | A command that dies before signing would stop those craft until somebody noticed |
| Keep it on disk, for a minute after each boot | The roster may come an hour later |
| Deliver first, and record afterwards | A folder that forgot a delivered roster would sign another with the same version |
| Hand over again when the command is repeated | `ca.pem` refuses those craft by then, and should: one may be stolen. And a roster can also come late by gossip |
| **They save again, but only with keepers that stay** | Chosen |

A craft keeps on disk which craft leave with it, and under which roster. Until another roster comes:

- It replaces keepers that are leaving. The new term's opening puts the fine body on craft that stay, so the roster then costs
  one bad disk, whenever it comes.
- It calls a batch saved only if it handed that over, or once such a term has it.
- If the retirement is overdue, its card lists those craft. One of them that was off at the hand-over then does the same. A
  retirement that goes as planned costs no card.

The rule that a leaving craft's batch in flight stays `pending` became a case of the second: if its keepers stay, it is now told `saved`.
Each rule has a mutant, and the same run on five machines then kept every promise.
We also put a hand-over into the storms of 400 seeds, where the fleet had six craft or more, with no bad disks. Each of 33,592 later
`saved` replies had two disks that stay. With the list of leaving craft ignored, 27 of the first 100 seeds failed.

## The price, and what is left

- After a command that died before signing, those craft do not keep for one another until the roster next changes. An island
  of only such craft cannot save.
- A craft that misses both the hand-over and those cards can still be retired together with its keepers. That is three bad disks.
