# A steady lane read 30 to 72 for 20 beside a file and live AIS

An independent model that ran the main job saw it, and did not trace it. Its script was not kept. Of 160 mixes of a lane's sensor, a file and a receiver, with no network, eight read high, up to 31.6. There were three causes, all in `model/fuse/present/`.

| Cause | It read | Fix | Now |
|---|---|---|---|
| A piece's present was shared among its cells by its stream's whole watch, with AIS that cannot see it. So half a lane lost its vessels to the other half | 23 | A stream's own watch is weighed by kind, as the fleet's is | 20 |
| A new lane's vessels are those of its own life, whose share of the watch came from a sample. That missed the half which the file had long watched. The harbour then seemed twice as busy as was due | 27 | If a second sample disagrees, each cell has its own share | 20 |
| Four new vessels, where next to none were due, raised the whole harbour by half, even lanes that nobody watched | 32 | A corner counts as at least half of the harbour | Under 24 |

The 72 was not reproduced, so it may have had a further cause.

**Cost.** A fleet that watches under half of its traffic follows the harbour's present more slowly. Each fuse takes a second sample of twelve cells a pattern.

**Tests.** The last two of `tests/model/test_kinds.py`.
