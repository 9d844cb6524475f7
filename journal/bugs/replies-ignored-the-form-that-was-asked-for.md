# Replies ignored the form that was asked for

An independent model that tested the API found that `POST /v1/velocity?shape=columns` got 400: it was specified, and never built. Another, which read the code, found that `gzip;q=0` got gzip and `application/msgpack;q=0` got MessagePack, since both headers were only searched for a word. It also found that the parser's own 400 and 431 had no `Access-Control-Allow-Origin`, since they pass no application.

**Fix.** `node/api/columnar.py` sends one column after another, each in a pass over the solved portions. Joining the portions first would be simpler, but would keep a copy outside the bound on unsent bytes. `http.accepts` reads both headers. The craft now counts headers itself, because aiohttp 3.12.0 does not. That was not run on 3.12.0.

**Cost.** A reply in columns counts in full against the bound until its last byte, where the usual shape gives back its room as it goes.

**Tests.** `tests/node/test_reply_forms.py`.
