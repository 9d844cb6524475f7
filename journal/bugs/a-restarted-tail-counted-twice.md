# A restarted `tail` counted its rows twice

An independent model that tested the feeders found these.

| How it showed | Cause | Fix |
|---|---|---|
| Through a link of 8 kB/s, 601 reports counted as 1,202 | The feeder looked for the old end only in the first second | It sends nothing while all that has come is an older text's, and that text goes on |
| With two quiet spells, they counted as 1,141 | The first 4 kB that looked like the old end were taken for it | All bytes are compared, and the longest match stands |
| After 17 runs of another pipe, as 1,202 | Only 16 spools were kept | The newest 128 are, and the longest 128 |
| Each restart counted one row twice, if `tail` had ended in the middle of a table's line | Both runs finished that line | The spool notes that the line gave a row, and its rest is passed over |
| On an image that was marked `restored`, 533 counted as 834 | A feeder of UDP started first, and removed that file without marking any spool | Whoever removes it marks the spools too |

**Left.** A half line that gives a row is sent as it stands, as a file's is. Its last value may be cut short.

**Tests.** `tests/feeder/test_texts.py`. [The design](../one-record-for-each-text.md) has the costs.
