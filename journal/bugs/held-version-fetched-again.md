# Radios fetched a version that they held, over and over

**Found** by the tangles: with seed 8062, one of fourteen busy radios lacked a stream for 30.5 s. And long summaries that kept changing took 33 to 80 s to cross
a radio that lost 30% of its frames. Both had been listed as merely late.

**Cause.** A piece of a long part named its stream, but not the version. A craft that lacked any version of that stream followed the pieces, and asked for the missing ones
instead of what it lacked. Once it had them all, the next piece that it overheard, a repair for another craft, began the same part anew. Its own repairs then did that to the others.
So thirteen craft could keep one old whole on the air, and ask for nothing newer, until chance ended it. No bound held.

**Fix.** A piece names the version that it leads to, and a craft asks only for pieces of a version that it lacks. A piece carries 16 bytes less of its part.

**Test.** `test_pieces_of_a_version_that_a_craft_holds_call_for_no_others`, seed 8062, and the case at 30% loss, all in `tests/replication/test_tangles.py`.
That case now takes 10 to 20 s in fourteen seeds. It took 33 to 59 s in six.
