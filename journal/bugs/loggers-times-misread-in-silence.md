# A logger's times were misread, with exit 0

An independent model that fed logs as loggers write them found these.

| How it showed | Cause | Fix |
|---|---|---|
| Lines that begin with `10.1.1.20` were dated 2001 | The first thing like a date was taken | Addresses are left out, and the date nearest to the time is taken |
| `20260114T060000-0500`, `(UTC-5)`, `[-0500]` and an offset in its own cell were five hours off | The offset was not looked for there | It is |
| `MSK` and `HKT` passed for UTC | Only letters like `CET` were known | The other common zones refuse the log too |
| So did `(AEST)`, `(NZDT)` and `[HST]`, as the tester of that fix found | In brackets only listed names count, since `(MAST)` is no zone | They are listed. `(WEST)` is not, as it may name a station |
| A level of `-12 dBm` was an offset | It follows the time | Its unit tells |

**Left.** A bare `-1` after the time is an offset, as some programs write one. Letters that are not known are no zone, since `INFO` or a station's name may stand there.

**Tests.** `tests/readers/test_clocks.py`.
