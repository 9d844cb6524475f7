# A feeder that was paused or cut off sends a file that another has fed meanwhile

An independent model that read the turns found it.

**Cause.** The answer to a renewal was not read. Also, the check for other ledgers' rows left out those of calls in doubt, so a killed feeder's second run did the same.

**Fix.** A turn lapses by the feeder's uptime, 5 s before it does at the craft. No attempt then goes out until the turn is taken anew and the fleet asked again, about the rows in doubt too.

**Cost.** None while renewals are answered.

**Left.** A pause between that check and the socket's write still lets those calls through.

**A fault of that fix,** which another independent model found: it also asked about the rows that this run had saved. So it exited 1 if another ledger had added to their hours with `--as-new`. It now leaves those out.

**Test.** `tests/feeder/test_turns.py`.
