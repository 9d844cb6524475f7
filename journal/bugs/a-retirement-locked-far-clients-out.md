# A retirement locked far clients out of a craft with `--tls`.

**Found by** an independent model that tested the clients.

**Symptom.** Over a round trip of 1.2 s, a new `Operator` was answered in 3.6 s. Once any other craft was retired, it never was.

**Cause.** The client then opens a second connection, to ask which craft it has reached. That counted towards the call's five seconds of silence, and the timeout cancelled it, so each retry began anew.

**Fix.** The check is a task of the connector, which outlasts the call. The first try still times out, and the second gets through.

**Test.** `admin/test_trust.py`.
