# One moment decides a row's generation

## The problem

Independent models that tested 0.7.0 found five ways in which a discard took the wrong rows. All came from one fact being kept in several places.

| Find | Figures |
|---|---|
| [Batches that waited for their fold](bugs/discard-misses-queued-batches.md) were learned | 640 bad rows, exactly the 32 calls in flight |
| [A backlog](bugs/discard-misses-backlog-on-new-disk.md) was learned after a lost disk, or an upgrade from 0.6.0 | 800 of 1,000 bad rows |
| [A retired craft's good calls](bugs/retired-calls-after-discard-miss-the-map.md) went to `other` | 1,500 of 1,500 rows |
| [`keys` after a restore](bugs/keys-after-restore-discards-new-rows.md) took the rows saved since | 5,000 of 5,000 |
| [A discard that reached nobody](bugs/discard-without-api-is-late.md) waited for the next command | 3,000 of 3,000 |

## When a batch is judged

A batch now waits with the clocks' readings at its arrival, and is judged as it is folded (`node/writing/last_discard.py`). No event lies between that and the choice of its generation.
A row without `age_s` is as old as its call, so a file's queued batches go too. A batch without tracks that spans the discard used to go whole, and is now parted like any other.

The other way was to fix the generation when the request is read. But calls of several feeds are not folded in the order of their arrival, and a learner cannot go back a generation.

## Which date

| The craft | Its date |
|---|---|
| Heard of the discard with this disk | Its own, as before. That needs no wall clock |
| Has a new or restored disk, or saves for a retired craft | The command's, which the roster carries by the administrator's clock and by the craft's |

The second compares clocks of different machines, which [0.7.0 had given up](late-discards.md#all-until-it-hears). So it is used only where 0.7.0 had no date at all, and it leans towards learning.
A clock is ignored if by it the command came after the craft knew of it. Of the craft's clock and the sensor's, the one that takes fewer rows counts.
Good rows are lost only if both are behind the administrator's and the craft's has also gone back since, and then only those of a backlog that spans that difference.

The roster also says whether the craft has *confirmed* the discard to a command. A confirmed discard that a craft gets by any other way is one that it has forgotten, so it is not dated as news.
That holds even after a rollback that the craft cannot notice. And a retired craft's calls are folded in a generation that it has confirmed, whether or not any of its summaries shows it.

My first rule folded every such call in the roster's generation, and only counted its rows unless the body showed that the craft had heard. The first call then raised the body's generation,
and the next four passed for good: 800 bad rows of 1,000, in the new test.

A craft's clock that stands still while it is off used to take as many seconds of a good backlog. So the craft now also notes what its sensors' clocks said when it heard,
and after a reboot believes the clock by which more time has passed. That helps only if a sensor had called in that boot.

## A discard that the whole fleet has forgotten

Restored craft add good rows to the sums that hold the bad ones. Neither sending the discard nor holding it back is then exact.

| Option | Verdict |
|---|---|
| Refuse every command until `--late` is given | No. Revoking a key or retiring a stolen craft would then cost good rows |
| Never send it again | No. The manual's order, with `keys` before the craft can save, is exact, and would stop being so |
| Restored craft save nothing until a command has come | No. The administrator's machine is needed only for changes |
| Rebuild the head from the piece of the restored boot | Not built. It would be exact for one boot without guests, but it changes a body without a batch, which is what made relearning fail |
| **Send it unless the craft has saved since; otherwise withdraw it, do the rest, and say so** | Chosen. The administrator can still discard both, and nothing could bring good rows back |

The craft's own word counts if it answers: its disk notes its first fold after a restore. Otherwise the others name the last boot in which it saved, and the folder knows which boots it had had by the discard.
The first rule went by when the batches came, which [a craft that catches up cannot tell](bugs/discard-falsely-called-undone.md). A restored folder has only that rule, and may withdraw a discard without need.

## What is left

- A craft whose copy or bundle has the discard spreads it when it starts, and it is then a late one. So is a discard of a restored craft that saves out of everybody's reach.
  Only the rebuilt head above would mend these.
- A file that is fed again after a restore brings its discarded rows back, since they have no age. The `saved` reply would have to name the generation, and the feed's ledger keep it.
- A discard of 0.7.0 has no date in the roster, nor has one of 0.6.0 from a machine without a steered clock. After a lost disk its backlog is learned.
- A call without `age_s` that is refused, and repeated after the discard, cannot be told from a new one.

## The price

A save costs two more readings of the uptime, and each disk one more record, once. A discard adds 18 bytes to the roster.
