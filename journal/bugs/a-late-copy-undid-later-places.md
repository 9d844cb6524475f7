# A late copy of a call undid later places

Found by an independent model that tested the clients. An `Operator` set the places twice across a short outage, and the fleet ended with the first set. Another session read two places, and then one.

**Cause.** The client repeated the call at the next craft, and the kernel later delivered the first copy. Nothing said what it was to replace. Nor did tokens cover the places.

**Fix.** Replies give each label's count as `edits`. A call that sends them as `if_edits` gets 409 once they are out of date. A session refuses a reply with lower counts for a minute, and then warns.

**Test.** `tests/admin/test_labels.py`, `tests/client/test_edits.py`.
