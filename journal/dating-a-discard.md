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
and after a reboot believes the clock by which more time has passed. A sensor that had not called in that boot is taken to have agreed with the craft, so one whose clock is fast lets that much bad backlog through.

A replay's rows have no ages, since those would date them now. Its batches say `waited_s` instead, which serves only here.

[A discard that the whole fleet has forgotten](a-discard-that-returns.md) has an account of its own.

## What cannot be mended

Each argument gives two runs in which every craft has the same state and gets the same messages, but which need different maps.

**A backlog after both machines have lost the time (K43).** The feed's machine reads a row 100 s after its boot, and has never reached the craft. The craft hears of the discard 200 s after its own boot. Both then lose power, and the feed sends the row.
If they had booted together, the row came first. If the feed's machine had booted 150 s later, the discard did. Neither has a wall clock, and no message passed, so both disks are the same in the two runs. The row is learned.

**`--late` (K12).** [Two proofs](late-discards.md#no-late-discard-is-always-exact) show that no late discard is always exact, one from clocks and one from bounded state. Whole boots since the command could now be spared, and so could a backlog.
That is not done, since the command promises to take all until the craft hears, and its user may mend the sensor in that time.

**Three stolen copies (K11).** Three craft beyond a cut must save a batch, and only they hold it. All are then stolen, with their keys. In one run they offer the batch as it was saved. In the other nothing was saved,
and the thief has fed them the same rows. The rest of the fleet sees the same bytes, and must refuse them in the second run. Retiring any one of the three without `--stolen` counts the batch.

## What is left

- A discard of 0.7.0 has no date in the roster, nor has one of 0.6.0 from a machine without a steered clock. After a lost disk its backlog is learned.
- A call with neither `age_s` nor `waited_s` that is refused, and repeated after the discard, cannot be told from a new one.

## The price

A save costs two more readings of the uptime, and each disk one more record, once. A discard adds 18 bytes to the roster.
