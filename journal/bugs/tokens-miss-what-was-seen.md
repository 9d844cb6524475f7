# A client's token missed rows that it had saved or seen

An independent model that tested the clients found it. The token of 2,000 saved rows was answered with 200. An operator read 158 candidates from `/v1/grid.csv` and then none, and a resumed one read 1 batch after events had shown 61.

**Cause.** `send` kept the token of the greatest `n`, which a repeat may not have. The operator took tokens only from bodies, and events had none.

**Fix.** A token whose place is unknown is kept beside the greatest. The operator asks for the tokens of files and events, and `token` joins them until a read covers them. Reading the status after each event would have needed no change of the API, but costs a call for each. Now an event costs one checksum, and a file that follows unread events is fetched twice.

**Test.** `client/test_handing_over.py`, the tests of repeats and of what an operator saw.
