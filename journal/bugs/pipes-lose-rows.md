# Pipes lost rows in five ways

An independent model that tested the feeder found the first four, and gave the fifth as a lead. A pipe that pauses is read as a live source, and so it had the rules of UDP, where nothing can be held back and nothing ends.

| How it showed | Cause | Fix |
|---|---|---|
| Exit 0 with 0 of 1,200 rows saved, when `--patience` ran out | Rows that waited were no failure for any live source | They are one for a pipe. The backlog keeps them |
| A dry run took 103 of a running feeder's 318 reports | Only ports were locked | A pipe is locked too |
| A feeder that got SIGTERM read 80 more reports, and dropped them | It went on reading while it saved | It stops reading, so the next feeder gets them |
| A table of 172,537 lines hung the feeder, which ignored SIGTERM | All that had come was decoded in one call, and the search for the usual width of a row was quadratic | It is decoded 64 kB at a time, and the widths are counted once |
| Rows beyond a million were skipped | The backlog's limit | A full backlog holds the writer back |

**Cost.** A sensor that writes to a pipe now blocks while the backlog is full.

**Tests.** `tests/feeder/test_pipes.py`.
