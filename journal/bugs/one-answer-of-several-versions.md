# One answer of the client joined several versions

An independent model that tested the clients found it. A forecast of 6,000 equal vessels put them in different places, under one digest.

**Cause.** Each 1,000 vessels or 10,000 points were a read of their own.

**Fix.** The craft holds the map for such a question, as for an export, and the client begins again if it is let go. The cost is one of the craft's two held maps, which gives way after 5 s.

**Test.** `client/test_handing_over.py`, the test of one map.
