# `PUT /v1/roster` got no reply from a craft with a full disk

Found by reading every wait of the API. The reply awaited the commit, with no deadline. The commands gave up after 4 s by themselves, but no other caller would.

**Fix.** It answers 503 after 5 s.

**Test.** `a_full_disk` in `tests/node/test_openapi.py`.
