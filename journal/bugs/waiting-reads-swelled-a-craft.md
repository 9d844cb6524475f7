# A crowd of large reads took a craft to 540 MB

An independent model that tested the reading side found it, with seventy callers for each of ten reads at their limits, on New York's week. The craft began at 142 MB.
The guess that lines had since mended it was wrong: two runs gave 538 and 502 MB.

**Causes.**

- Each waiting forecast or match kept its decoded body, of 2 MB, and 128 may wait.
- A forecast was made for 100 vessels at once, which takes 100 MB for twenty times.
- Each CSV grid projected its points before its turn, on the event loop, and each forecast encoded every row's id there. Those took half of the loop's time, so all waited longer, saves too.

**Fix.** A waiting question keeps only its vessels' last reports. A forecast is made for 500 places at once. A grid is laid out in a line, on the map's thread, and an id is checked once.

| On two busy cores, with the callers and two more craft | Before | After |
|---|---|---|
| Peak | 538 and 502 MB | 334 and 357 MB |
| Slowest save | 22 and 18 s | 17 and 13 s |

**Left.** The loop still decodes the bodies that it will refuse, so under 700 callers a 429 took 4 to 12 s at the median, and up to 25 s. Beyond 32 MiB of requests, a caller's connection is broken with no 429.

**Tests.** In `tests/node/test_downloads.py`: `test_a_waiting_question_keeps_only_its_vessels_last_reports`, `test_a_forecast_for_many_times_is_made_for_few_vessels_at_once`, and the crowds' case `grid`.
