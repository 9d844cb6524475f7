# A feeder whose key is revoked raises no alert

An independent model that tested the main job had 750 rows waiting, while both metrics of feeds read 0.

**Cause.** A feeder tells its craft of its backlog in a call that needs the key.

**Fix.** `FeedBacklog` also fires while a feeder's calls keep getting 401, which the craft already counted. The two gauges stay at 0, since a craft must not publish the figures of a caller without a key.

**Cost.** Any other caller that keeps trying a wrong key there raises it too.

**Test.** The case "a refused feed" in `tests/node/test_prometheus.py`. The gauge has an expected failure in `tests/node/test_known_bugs.py`.
