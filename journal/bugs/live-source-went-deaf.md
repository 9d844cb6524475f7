# A live source went deaf to its group or its sender

An independent model that tested faults of the machine found it. Three seconds without file descriptors ended a multicast membership for good. Another model found that `--sender NAME` kept the address that the name had at the start.

**Cause.** The task that renews the membership died unobserved, and names were looked up once.

**Fix.** That task tries again after any error of the system, and any task that does fail ends the feed. Senders' names are looked up every 2 s, and keep their addresses while that fails.

**Test.** `readers/test_ports.py`.
