# A craft that was paused dated its waiting calls over one another

An independent model that checked a record of the whole fleet found it. Of 65 s, 43 counted as watched.

**Cause.** An age is taken from when the craft reads the call, however long that lay in its socket.

**Fix.** Waiting can only make a sensor's clock seem further behind. If that clock runs on without a step, the new offset is believed only once it has held for ten seconds.

**Left.** A sensor whose batches are over ten seconds apart is still misdated by a pause.

**Test.** `tests/model/test_looks.py`, `test_calls_that_waited_for_a_paused_craft_keep_their_dates`.
