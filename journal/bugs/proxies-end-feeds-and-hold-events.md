# A proxy's 404 ended a feeder, and nginx held events back

An independent model that tested proxies found it. After 15 s of a proxy's 404 a live feeder exited, with 65 of 213 reports counted. Behind nginx, 20 batches gave no event.

**Cause.** The client took any 400, 404 or 413 for a craft's judgement. A proxy's 413 could even call a counted batch invalid. The stream of events did not ask not to be buffered.

**Fix.** An error that is not in the API's shape is no craft's, and the call is repeated. A sensor that has never had a feed, and is not told to wait for keys, still names a wrong address at once. The stream has `X-Accel-Buffering: no`. It has no cost.

**Test.** `client/test_handing_over.py`, the two tests of proxies.
