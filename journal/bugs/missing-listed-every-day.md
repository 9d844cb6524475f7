# `missing` listed every day, and a year of it froze a station

The first was a known issue: on radios, or after a craft had landed, one unfetched batch made `whole=true` fail for all days. An independent model that tested the limits found the second. Twenty questions about a year stalled a station of 300 craft for 9 to 11 s, and took 790 MB.

**Cause.** Nothing dated a batch until its tally came, and a reply had an entry for each craft and day, which was built on the event loop. To date batches on direct links, a station asked all craft at once, also for each look for events, which a starved station logged as TLS tracebacks.

**Fix.** The summary now dates each batch. [A long list has ranges](../what-a-station-lacks.md#the-list), and is built in a thread. Labels are asked for only in format 8, of 32 craft at a time, and never for events.
The same twenty questions now take 126 MB, and a status waits 0.4 s. The tracebacks were not reproduced, before or after.

**Tests.** `tests/history/test_missing.py` and `test_lacks.py`, and the real radios of `test_relay.py`.
