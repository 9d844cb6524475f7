# A revocation froze a craft with a hung disk, and a full disk forgot it

An independent model that tested the core found both. A craft whose disk hung answered nothing once it heard of a stolen craft, and a craft behind it saved nothing.
A disk that was full for 3 s at that moment never got the revocation, so a later restore let the stolen craft back in.

**Cause.** The second copy of the roster was written on the event loop, and only once.

**Fix.** A thread writes it, and tries again every 2 s. A command's reply still waits for that write, for up to 5 s.

**Test.** `test_a_write_that_hangs_stops_nothing_else_and_one_that_fails_is_repeated`, in `tests/admin/test_revocations.py`.
