# After a restore, a retired keeper brought a batch that had been called absent

It was suspected from the code, and a scenario showed it. Every craft is restored but one, which is retired. A sensor repeats a call that no copy has, is told `absent`, and sends the rows again.
The retired craft then hands over that stream as it kept it.

**Cause.** The history that the fleet has left is ignored only once the era is finished. That takes a fresh batch, and up to 15 s.

**Fix.** Until then the call stays `pending`, if the roll call has skipped a craft that may hand over.

| Option | Why not |
|---|---|
| `unknown` after 30 s | `feed` takes that for "not lost" |
| Give the era's terms higher epochs | It does nothing for a stream that no copy has |
| Heirs ignore what is from before an era | Where folders were only moved, that may be a batch's last copy |

**Cost.** Without fresh batches, the wait ends only once that craft brings the batch, or is shut out.

**Tests.** `test_a_batch_that_a_retired_keeper_brings_was_not_absent`, `test_such_a_batch_is_decided_without_that_keeper`.
