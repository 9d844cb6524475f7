# A straggler from a craft's old address hid its new one

**Found** by a simulated storm of restores, in which one of three craft saved nothing for over 5 s after the heal.

**Cause.** A craft had moved. A reply from its old address came seconds late, and had it taken for up there. Another straggler had raised the timeouts to 2 s, so it would have been 14 s before that address was given up. Its messages from the new one were passed over meanwhile.

**Fix.** An address that has never been timed, and owes a reply for 0.7 s, is left as soon as its craft is heard elsewhere. Pinging the address on its card did not help, as the card was old too.

**Test.** `test_a_straggler_from_an_old_address_does_not_hide_the_new_one`, in `tests/replication/test_bridges.py`.
