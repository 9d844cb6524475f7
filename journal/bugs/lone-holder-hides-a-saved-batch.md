# A saved batch was on no map while only one of its holders ran

An independent model's check of the promises found it. The origin and one keeper go off just after a save. The other keeper restarts, and cannot tell its tail from one that only the origin
shares, which two bad disks would take off the map again.

| Option | Verdict |
|---|---|
| The lone keeper publishes, with any craft as the third disk | One image and one lost disk would make a counted batch `absent` |
| It records the tail with a quorum of voters | Free for saves. But an island's term has only its keepers as voters |
| `saved` waits until two keepers have written that it is published | Twice the round trips, and twice the keepers' commits, for every batch |
| The same, but only if the third keeper has not taken it | Chosen. With three, any two craft may go off, and two keepers or the origin remain |

**When to give up on the third.** At the next retry, a keeper's death stalled one save for 0.2 s, which a test forbids. So on direct links it is when the origin's own second commit ends.
On radios a second round is dear. With `benchmarks/air_model.py steady --craft 100 --kbit 500 --kbit-from 25 --seconds 30`, one run each:

| | Save, median | p99 | Busiest channel |
|---|---|---|---|
| Before | 218 ms | 1.2 s | 66 kbit/s |
| Second round at the first retry | 380 | 2.9 | 82 |
| At the second (chosen) | 373 | 2.2 | 77 |
| At the third | 385 | 3.0 | 78 |

With only two keepers, each save takes two round trips. Over a link of 1.5 s that halved a sensor's batches, so the test of a far keeper now runs twice as long for as many.

**Left.** On a lossy radio, frames go only on a beat, and the slowest keeper misses one more. A backlog then drained at 3 batches a second, and a storm missed its 30 s.
An early second round was no quicker. So a radio's backlog waits for no third keeper that seems to be in reach, and its last batch can still hide.

Another independent model showed that a craft which restarts between the two rounds answers a repeat from its floor. Gating that would make batches `pending` again that were
already called saved, at any restart without keepers. A test of each is expected to fail.

**Tests.** `tests/replication/test_waits.py`. `wakemap chaos lost-origin` now ends with nobody retired. It excuses only the restarted keeper's own batches, which [await a keeper](../waits.md).
