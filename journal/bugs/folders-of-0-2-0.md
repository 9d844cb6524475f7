# Folders of release 0.2.0 lacked a CA and a host

Found by a review. `/ca.pem` stayed empty after an upgrade with a retired craft, and a restored folder forgot an added
craft's host.

**Cause.** Rosters of that release have neither.

**Fix.** The next command publishes the CA. A missing host is read from the craft's card.

**Test.** The two tests of that release in `tests/admin/test_restoring.py`.
