# The defaults of `feed` that a review called unsafe

An independent model that read 0.7.0 listed the defaults that only warn. This is what became of those on feeding.

| Default | Now |
|---|---|
| Speeds off by an unnamed factor; courses 5 to 10 degrees off | [Refused](holding-velocities-to-positions.md) |
| No track column | Swapped axes, radians and wrong speeds are refused, unless lanes are so crowded that chance bears them out |
| A few leaps of daylight saving; a stopped clock; stations that disagree | [Refused or skipped](bugs/faults-of-a-part-are-saved.md) |
| Local time without an offset | No rule can tell: the same bytes are a true UTC table of traffic that sails some hours later. It is refused if the table names its zone |
| A machine with an unset clock | A live row is dated by its age, at the craft |
| A moving sensor without its position | Open. A table from one is the same as that of a fixed sensor whose traffic moves about |
| One ledger for all files | Open, for [a small excerpt](files-and-ledgers.md#a-cropped-file-shows-its-edge) whose vessels stay within it |
| A slow pipe; two ledgers at once | [Receipts](receipts-of-pipes.md) and [turns](bugs/two-ledgers-at-once.md) |
| UDP from another host; a radar and its position from two hosts; a radar through gpsd | Unchanged. Nothing wrong is saved, and the feeder names the cause and the way out at once. To take those rows would need a guess |
| A multicast or broadcast source | It takes only this machine and each `--sender`, as any other does. Taking the first host heard would be a guess that latches |
| A live backlog over a million rows | [It grows while the disk has room](bugs/a-full-backlog-drops-rows.md) |
