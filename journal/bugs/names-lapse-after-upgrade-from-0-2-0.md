# Patterns lost their names after an upgrade from 0.2.0

Found by an independent model that tested the operator's commands. After 40 s of traffic, none of four names was left, and their ids gave 404.

**Cause.** An id that no piece has adopted is a hash of a stamp and, for a stream of 0.2.0, that stream's whole name. The first new batch moves the pieces to a stream of another name.

**Fix.** A fold or a mend that goes on from such a head first writes the map's ids into its body. Pieces of craft that have not got so far vote with their pattern's oldest piece.

My first try passed the ids as the first fold's hint. It kept three of four in the recorded fleet: a craft that had booted twice mends its two heads before any fold.
Hashing only the craft's name would have been simpler, but would have changed every id at the upgrade itself.

**Left.** An alias that no piece has adopted still lapses.

**Cost.** One fuse for each such head, for which its first save waits.

**Test.** `tests/released/test_ids.py`.
