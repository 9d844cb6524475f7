# A station that hung hid the other

**Found by** an independent model that tested the fixes of stations.

**Symptom.** While one of two stations hung, `backup --fleet` saved a craft's data, without the fleet's days or events.

**Cause.** Stations had half a second to answer, but a session's first call waits up to a second for any of them to give news of retirements.

**Fix.** Several stations get that second too.

**Test.** `admin/test_trust.py`.
