# After an event, `/v1/area` was unavailable

An independent model that tested the clients found it. The read spun for 10 s.

**Cause.** A reply without a version cannot reflect an event.

**Fix.** Only versions are checked.

**Test.** `test_a_read_without_a_version_is_answered_after_an_event` in `tests/client/test_operator.py`.
