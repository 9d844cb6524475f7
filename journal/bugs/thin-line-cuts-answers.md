# A thin line cut large answers short

An independent model that tested the core found it. A caller that sent `Connection: close`, as urllib and nginx do, got 689 of 943 kB over TLS on 128 kbit/s.

**Cause.** The server closes as soon as the answer is in its buffer. The event loop allows a TLS connection 30 s to close, and then drops the rest.

**Fix.** It allows a day. TCP still ends a caller that reads nothing for a minute, and a closing connection still counts against the limit on connections.
That alone kept callers for a day if they never said goodbye, as a tester of the fix found. So a closing connection is now broken once its caller has had everything for 15 to 30 s.

**Test.** `node/test_server.py`, `test_a_slow_caller_that_asks_to_close_gets_the_whole_answer_over_tls`.
