# Sound files were refused for a few rows

**Found by** an independent model that tried real files.

**Symptom.** Three sound files were refused: a log with sentences that have no payload; a pier where one ferry was unheard for an hour; and a river where four legs of 234 were ferries' hops, heard only near each pier.

**Cause.** An empty sentence counted as a lost report. One vessel could show daylight saving, even if it left the way that it came. Where no vessel sails on for two legs, the few legs with equal speeds at both ends were the only witnesses.

**Fix.** An empty sentence is no report. A lone leap counts only if the velocity goes on through it, and where the times state UTC it takes two vessels. A tester of this fix showed that local times marked Z then passed in silence, so one such leap still gets a note. Single legs prove nothing if four fifths of twenty or more are right. We first excused a leg up to its vessel's top speed, but two of those ferries never report theirs.

**Test.** `readers/test_partial_faults.py`.
