# Deposits stayed in memory after their answers

**Found by** the suite's storms.

**Symptom.** Storm 65 failed its bound on memory: a craft with 1,400 tallies to deposit held 1.8 MB of parcels.

**Cause.** A sent parcel is kept for 15 s, in case it is fetched again. Deposits follow each other as fast as they are answered.

**Fix.** A keeper's answer releases its parcel.

**Test.** `replication/test_storms.py`, seed 65.
