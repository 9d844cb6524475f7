# A retirement hit another copy's craft (partly open)

Found by an independent model that tested the tools. Two copies of the folder each added a craft under one id, and one retired its own. The other's was shut out, and no command said so. No row was lost.

**Cause.** Retirements are joined by id.

**Fix.** The command that catches up now says so, and how to put a new craft in its place. The sound craft is still retired: a certificate has only the id, so no craft can refuse the one and trust the other. Certificates would need the craft's nonce.

**Test.** `tests/admin/test_labels.py`.
