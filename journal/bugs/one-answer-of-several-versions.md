# One answer of the client joined several versions

An independent model that tested the clients found it. A forecast of 6,000 equal vessels put them in different places, under one digest.

**Cause.** Each 1,000 vessels or 10,000 points were a read of their own.

**Fix.** The craft holds the map for such a question, as for an export, and the client begins again if it is let go. The cost is one of the craft's two held maps.

A tester of this fix found two faults in it. Each part had to reflect the events that had come meanwhile, which a held map cannot. And six operators locked each other out, since a map gave way only after 5 s. Now only earlier events count, and the last part says that it is the last.

**Test.** `client/test_handing_over.py`, the test of one map.
