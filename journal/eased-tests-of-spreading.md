# The eased tests of spreading

Each had been eased when a design changed. We tried to meet its first limit again.

| Test | Attempt | Now |
|---|---|---|
| The radio benchmark's start: 30 s had become 100 | | 30 s again, once all have heard of each other. With craft off from the start, one wait still covers both steps, and a craft with one neighbour is not awaited: it cannot save |
| Saves beside a radio's backlog: 0.2 s had become 0.4 | Acknowledging every batch at once takes them from 0.25 to 0.4 s down to 0.05 to 0.1. Twelve simulated radios then send 5.5 frames a second each, not 3.8, and 31% more bytes. Those frames are what [collides](jammed-radios.md) | Not taken. The first form is back beside the other, expected to fail |
| One digest within 5 s of the last batch | Settling after 3 s of quiet, not 6, takes it from 6.8 s to 3.9. Sensors that send every 4 s then have 59 batches of 60 settled, not none, and each settling is hundreds of bytes to every craft | Not taken. `chaos` reports against 5 s again, and misses. A test is expected to fail |
| A far keeper: 15 saves in 30 s had become 15 in 60 | With two keepers, tell the far one that the near one has the batch, so that one round trip does. A prototype made 20 saves, not 10, but only 11 once jitter reordered the two messages. It must go in the `Append`, and the keeper must wait for its disk before it publishes | Not taken: it changes when a batch is published, and has no model. The first form is back, expected to fail |
| `lost-origin` on radios | Two runs left one batch `pending`. In the second, the two lost craft were two of a neighbour's three keepers, and half of its voters | That is [a needed wait](waits.md). `sunk-origin` covers radios |

## Leads

| Lead | Result |
|---|---|
| Thirty real craft on a colliding channel once ended in "an internal error" | Not seen in one run of the same harness, without the time slots. They agreed 14 s after the load. Four cores were too few, and saves took up to 38 s |
| Forged or malformed datagrams | A running craft drops every first byte at fourteen lengths, and goes on saving: `tests/node/test_odd_datagrams.py` |
| A script of seven radios once saved no further, on a machine with a load of 300 | Its logs were lost, and it passed when run again. Four fleets that were starved on purpose all went on. It repeats one batch for ever, and so hangs if a new craft's term has only two keepers and one of them leaves. We made that happen, also in 0.5.0: it is the wait for a keeper |
