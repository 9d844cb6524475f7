# `resume` called an invalid batch saved

An independent model that tested the clients found it. After a crash, 260 rows were called saved, and the fleet had 10.

**Cause.** An invalid batch left its number to the next one, though `before_send` had recorded that call for both.

**Fix.** A sensor that records its calls never uses one twice. An invalid batch then costs a new feed.

**Test.** `client/test_handing_over.py`, the test of a recorded call.
