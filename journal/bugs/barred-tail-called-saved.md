# A barred stream's tail was called saved with too few disks

Storm 38 with `--moves` found it, once those storms could retire two craft. An independent model had pointed out that they were limited to one.

**Cause.** A barred claim publishes its best copy without a term. That was a tail which only its moved origin and a retired keeper had, and a repeat was then told `saved`.

**Fix.** It publishes a tail only if a keeper that serves has it, and calls none saved until a term has followed. We first did only the second, and the storm restarted the craft.

**Left.** A restart still forgets that a keeper's tail was published so. By then every craft in reach has written it to its ledger, as a rule. A test of it is expected to fail.

**Test.** `test_the_tail_of_a_barred_stream_is_not_called_saved`. The storms shut two retired craft out before they demand progress, since [such a stream waits for that](../../docs/promises.md#progress).
