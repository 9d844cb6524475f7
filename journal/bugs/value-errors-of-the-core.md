# A `ValueError` of the core passed for a bad packet

It was found by reading. No such error is known, but one would have left the core half changed, with only "dropped a message" in the log.

**Cause.** Decoders raise `ValueError`, often by no more than a failed unpacking, and so can a fault.

**Fix.** The methods that change heads, the ledger, saves and the roll call by checked input are marked `unfailing`. Any error in one is noted, and ends the craft before anything more is sent or written, whoever has caught it.
A class of its own for malformed input would also cover the tables of spreading, which hold no data. We did not choose that, since each decoder that we overlooked would let one packet end a craft.

**Test.** `test_a_value_error_of_the_core_does_not_pass_for_a_malformed_message` in `tests/replication/test_fuzz.py`.
