# A stalled call outlasted its revocation

**Found by** an independent model that tested the operator's tools.

**Symptom.** An operator sent a call's headers, was revoked, and sent the body 75 s later. The call replaced the places, and another read new rows.

**Cause.** A key was checked once, before the body.

**Fix.** The one function that reads a body checks the key again at its end, for every call and kind of key. A backup does so after waiting for its turn. Those are the waits that a caller can prolong; all others have a deadline of seconds. The cost is one more look-up of the key for each call with a body.

**Test.** `admin/test_late_guards.py` stalls a read, a naming and a batch.
