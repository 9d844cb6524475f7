# `status` showed a craft with a full disk as sound

An independent model that tested the operator's tools found it, also in 0.7.0. The craft saved nothing and refused every read.

**Cause.** The command reported a 503 only if it named craft that were awaited.

**Fix.** Any other 503 is printed with its cause, as "Not ready", and is `not_ready` in the JSON.

**Test.** `tests/node/test_status_command.py`.
