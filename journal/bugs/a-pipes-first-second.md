# A feeder that was stopped in its first second lost a pipe's rows (partly open)

An independent model that tested `feed` found it, and 0.7.0 has it too. A named pipe's writer ran on while its feeder was off. The next feeder was stopped half a second after it started, and 142 of 311 rows were counted, with no message.

**Cause.** A feeder reads a pipe for a second to tell a file from a live source. Those bytes were in a temporary file, and no handler of signals had been set yet.

**Fix.** The handlers are set when the pipe has bytes, and before any is taken. A signal then waits for the answer, and a live pipe's rows are saved as at any other stop. A pipe that has given half a megabyte passes for a file, and is given up with exit 1.
Our first rule let one more second decide. An independent model showed that Ctrl-C then sent part of a file whose writer was slow to exit, and that a live writer that was stopped too still lost its rows.

**Cost.** Ctrl-C before a piped file has given half a megabyte now saves that part, with exit 0. Running it again doubles nothing.

**Open.** `kill -9` or a power cut in that second still loses the rows. We weighed waiting without reading. That fails when the pipe is full, as it is after any long outage, since a file's writer is then held back too.
Keeping those bytes beside the ledger would end the loss, but the next feeder must then know whether a backlog already has them. That was not built.

**Tests.** `tests/feeder/test_pipes.py`, `test_a_feed_that_is_stopped_in_its_first_second_loses_nothing`. Its case of `SIGKILL` is expected to fail.
