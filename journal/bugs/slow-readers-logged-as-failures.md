# A slow reader that gave way was logged as a failure

An independent model that read large forecasts at 2 kB/s found 14 tracebacks in one run's log.

**Cause.** A download is cut off by a timeout, which reached the handler of unforeseen errors.

**Fix.** That timeout is now a `CutOffError`, which only breaks the connection.

**Test.** `test_a_caller_that_is_cut_off_is_no_failure_in_the_log`, in `tests/node/test_downloads.py`.
