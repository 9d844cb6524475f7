# A clock that was 20 s off nearly doubled the vessels

**What was open here is [now mended](../clocks-by-their-evidence.md#empty-batches).** The rest of this entry is as of 0.8.0.

An independent model that tested the client found it. A live sensor with traffic in half of its seconds read 3.9 vessels for 2.17, and 101 watched seconds for 175. So did 0.7.0.

**Cause.** A watch without `t` is dated by its newest row, and by its arrival if it has none. Small lags are not corrected, so the two kinds overlapped, counted once there, and left gaps elsewhere.

**Fix.** `publish/dates.py` keeps each source's lead over the craft's clock, once that has held within 0.9 s for 3.6 s, and dates its empty batches with it. Such a date is no vote on the time.
Moving the rows instead would misdate those that are only delayed. On real craft, clocks that are -60, -20, -5 and 20 s off now all give 2.16 vessels and 175 s.

**Cost.** `last_watched` is as far off as that sensor's clock. If a slow sensor begins with empty batches, its first rows overlap them once, by its lag. A backlog that drains at nearly real time passes for a slow clock until its next prompt rows.

**Test.** `tests/model/test_empty_batches.py`.

**That fix was taken back, so the bug is open.** A second model saw that calls which are steadily late pass for a slow clock. With a right clock and 10 s of delay, four vessels read eight, where 0.7.0 is right.
[The patch](../patches/empty-batches-on-the-rows-clock.patch) is kept. An empty batch's own `age_s` could tell the two apart.
