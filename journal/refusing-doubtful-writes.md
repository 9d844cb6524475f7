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
| **Refuse a name that resembles a field which is missing, if its value has that field's type** | Chosen. `difflib` at 0.75 catches `tracks`, `trak`, `track_id`, `wach`, `watched`, `age` and `second`. A column named `batch` is no mapping, so it passes |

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

A batch that fails only on this craft's body stays refused. The alert fires, and a feeder goes to a stand-in.
That price is real. Within the hour, a new fault in making a repeated call's piece held up a feeder with 800 rows, which counting would have hidden. Its rows waited on its disk.

## Starting a craft

A craft checks that its folder for revocations exists and is writable, but writes nothing there: one whose disk is full must still start, and answer reads.

`wakemap pack` writes the archive under another name, empties the first data folder, and only then gives the archive its name. So a crash never leaves two usable first disks, and the same command finishes the work.

## Not built

A `watch` with only a `source` would tell two sensors of one craft apart without stating their water. The model keeps one guessed watch for each stream, so it would need a second table, and a sensor that can name itself can as well state its water.
