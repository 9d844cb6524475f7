# A slow pipe counts again each time that it is fed

The manual stated it as a limit. A download that paused was a live source, with no record of its rows, and so was `tail -n +1 -f` at each restart.
A first fix lost rows, as an independent model that tested it showed, and was taken back.

**Fix.** [Receipts of pipes](../receipts-of-pipes.md) has both designs, the cost, and what is left.

**Test.** `tests/feeder/test_pipes_again.py`.
