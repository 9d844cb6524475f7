# A full state folder forgot a revocation

**Found by** an independent model that tested the operator's tools.

**Symptom.** Craft whose state folders were full started, and `keys --revoke` succeeded. After a restore the key worked again at all of them.

**Cause.** The start asked only for permission to write, and a failed write was only logged.

**Fix.** A craft's first start on a machine writes its memory, and stops if it cannot. A craft that cannot write a revocation answers the command with 503, though it obeys and spreads it. The command fails if no craft in reach remembers. A later start on a full disk is not refused, since that would stop a craft that has forgotten nothing.

**Test.** `admin/test_late_guards.py` has both.
