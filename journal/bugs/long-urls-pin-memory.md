# Requests that took a craft's memory, froze it, or got no proper answer

An independent model that tested disks and the HTTP server found these in 0.5.0.

| How it showed | Cause |
|---|---|
| With no key, 300 URLs of 2 MB took a craft from 84 to 390 MB | The URL parser caches what it has parsed |
| One `Content-Type` of 100,000 parameters froze a craft for 18 s | aiohttp hands it to the standard library's mail parser, which is quadratic |
| A static file's name of 300 letters gave 500, and one of 2 MB wrote 4 MB of log | The name went to the file system, and the error to the log |
| A chunk of the wrong length had no reply | aiohttp queues the parser's error behind the request, which still waits for its body |
| An unknown parameter was no 400 on four calls | Only the reads with a version checked |

The first three have one cause. A token may take 1.5 MB, so every line of a request was allowed 2 MiB, and
libraries that expect 8 kB were given that.

## The fix

Only `Wakemap-Token` may be long. A URL has 64 KiB, which still names 2,000 streams to `/v1/watch`. All other headers
have 32 KiB together, and all tokens 2 MiB together; before, 128 headers could each have that. `Content-Type` is no longer
parsed at all. Static files come from a table that is made at the start. A parser's error is handed to the body that it
interrupts, and is answered in JSON without quoting the request. Every `GET` under `/v1/` refuses unknown parameters.

An independent model that tested the fix got one more 500, from an `Expect` header that is not text. It is a 400.

Looking for the same mistake elsewhere: 60,000 joined tokens held the loop for 0.9 s. More than 200 are now decoded in a thread.

A deadline on the body would also have ended the wait for the bad chunk. It was not used: it would have to be long enough for
a stalled radio, and the caller would wait that long for an error that is known at once.

After the 300 URLs the craft holds 104 MB. The cost is the two new limits. The tests are `tests/node/test_odd_requests.py` and
`bad_calls` in `tests/node/test_openapi.py`.
