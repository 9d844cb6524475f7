# Ids that had been listed gave 404

An independent model that tested the answers found it. Only listed groups were searched, and a thin route can drop out of the list. All pieces are now searched, and such an id answers with the state `unlisted`. Over the New York week, hour by hour, 20 of 83 ids were unlisted at some time with 6 craft, and 38 of 141 with 16. None was lost. A history of ids at each craft was rejected, since equal digests would no longer mean equal answers. So an id can still go with a discard, or if it is no longer among a piece's six oldest stamps and nobody has adopted it.

**Test.** The last two of `tests/model/test_ids.py`.

**Why the rest stays.** An id is a 40-bit hash, and an answer is a function of the bodies alone. If any number of listed ids can merge into one piece, then telling them all from ids that were never
listed takes about 40 bits for each, so no bounded body can. A Bloom filter would turn the 404 into a wrong pattern, which is worse. A piece keeps six, and the New York week lost none.
