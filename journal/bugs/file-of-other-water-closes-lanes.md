# A craft that had moved still watched its old water

An independent model that tested files and clocks found it. Two files of two waters went to the same craft. The first lane went dormant, and both read half. A body states one watch for all its pieces.

**Fix.** The reader takes an outage that no flow goes on across for a possible move. Between two such, the stream has watched only the water within 5 km of its flows. A piece's watch is the union of the spans in which
its stream or a watcher was there. One that its stream has left takes its mean for its pulse.

**Tried.** At first a move was ignored where a piece had a watcher. An independent model that tested the fix showed that two craft which move together then halve both lanes. It also saw 9,409
vessels for 200, once: a stale mean, times a watch that an older file had lengthened. Such a file now makes a pulse due (`test_hand_overs.py`).
And a live lane read 11 for 20 after yesterday's file of other water, since its recent pulse still counted that time as empty. It is now restated on its own water's watch.
The stream's box, as the sign of where it is now, failed: thin cells stay awake in the old water for hours. Stating a watch for each piece through `usual` would have made swapped lanes count twice.

**What cannot be told.** A craft that sails off with its sensor on sees its lane's vessels leave its sight, and none come. Those are the rows of a lane that closed, since a batch does not say where its sensor is.

**Left.** Moves of under 5 km, a craft that comes back, and a move that is over eight outages ago.

**Test.** `tests/model/test_watching.py`, `test_a_craft_that_has_moved_to_other_water_no_longer_watches_the_first` and the three after it. The craft that comes back is expected to fail.
