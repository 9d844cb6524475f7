# Refusing doubtful writes

## The problem

Rows cannot be taken out of a sum, yet a review of release 0.8.0 found defaults that only warned. `tracks` and `wach` got 200. A batch whose rows all lay outside its watch got 200 with no remark.
A batch that the model raised on was counted and called `saved`. `--duty` without `--radio-kbit` let a radio of 64 kbit/s send about four times its legal share.

The difficulty is that ordinary input must go on working. A sensor may send no `watch`, a data frame has columns of its own, and a radar sees some ships beyond the range at which it sees all.

## Unknown fields

| Option | Verdict |
|---|---|
| Refuse every unknown field | No. The API promises that `ignored` names unused columns |
| Refuse a name one edit from a field | No. That misses `track_id` and `age`, and refuses `batch` and `match`, which are one edit from `watch` |
| **Refuse a name that resembles a field which is missing, if its value has that field's type** | Chosen. `difflib` at 0.75 catches `tracks`, `trak`, `track_id`, `wach`, `watched` and `age`. It also took `second` for `seconds`, which refused an example of release 0.8.0, so that field is left out. A column named `batch` is no mapping, so it passes |

The Python client drops unused columns before it sends, so it makes the same check.

## Rows outside the watch

The reply now counts them. The review asked to refuse any batch that has no others. But a refusal also loses the batch's watch, and so the time for which the water was empty, which raises the density.
A radar with a modest stated range and one ship just beyond it would meet that at every scan.

So a batch is refused only if every row lies farther outside than the water's own radius. A range in kilometres, or a watch in the wrong place, does. Rows outside the area, and those marked as only counted, never cause it.
A sensor that means it adds `?outside=true`. `feed` always does, since it makes the watch itself. That is a parameter of the call and not a field, because the batches in 0.8.0's backlogs and ledgers must be repeated as they are.

## A batch that the model fails on

| Option | Verdict |
|---|---|
| Count it, and say so in the reply | No. The repeat of a saved call could not say so, and the rows would be off the map for good |
| Always `refused` | No. One bad batch would stop its feed, and all the calls behind it, for ever |
| Always `invalid` | No. A fault in the learner's state would make a feeder throw good rows away |
| **Fold it into an empty learner. If that fails too it is `invalid`, and otherwise `refused`** | Chosen. The next fold starts from the body alone, so a passing fault costs one repeat |

A batch that fails only on this craft's body stays refused. That once held up a feeder with 800 rows, by a new fault in making a repeated call's piece.
So for a while such a batch was learned *apart*, from nothing, and added to the body as a mend adds a piece.

We made the last 60 of 120 batches fail, and counted the vessels on the map. Each figure is one run.

| Way | `fields4` | `radar` | `untracked` | `patrol` |
|---|---|---|---|---|
| No fault | 74.0 | 49.1 | 67.5 | 167.9 |
| Each batch is learned by itself | 72.9 | 38.3 | 62.1 | 234.7 |
| **Batches that fail in a row share one learner** | 74.0 | 48.8 | 67.4 | 166.6 |

One batch does not show what its rows weigh, which is why the first way fails. Faults that come and go still got that way, and so did repeated calls on old feeds.
With every tenth batch failing, the patrol read 100 vessels for 168 after two minutes, and 201 for 207 after six. With every sixtieth it was within 1%. No margin allowed for this.

**So learning apart is gone again.** It answered `saved` for a batch that the model had not learned as it should, and bent the map for good. A refusal costs only time, since the sensor keeps its rows and may send them to any other craft.
A wider margin was the other way out. But the error depends on a fault that nobody has seen yet, so no run could have shown such a margin to be honest.

We also weighed a probe: fold a made-up batch into the body, and call the real one `invalid` if that works. A fault that only real traffic meets would then have thrown every live row away.
A body to which nothing can be added refuses every batch, until a release mends the fault or its craft is retired.

## Starting a craft

A craft checks that its folder for revocations exists and is writable, but writes nothing there: one whose disk is full must still start, and answer reads.

`wakemap pack` writes the archive under another name, empties the first data folder, and only then gives the archive its name. So a crash never leaves two usable first disks, and the same command finishes the work.

## Not built

A `watch` with only a `source` would tell two sensors of one craft apart without stating their water. The model keeps one guessed watch for each stream, so it would need a second table, and a sensor that can name itself can as well state its water.
