# Vessels in sight counted twice towards the listing

The docs of 0.5.0 listed it. When a stream absorbed the one that had followed it, both had counted the vessels in sight at the change. If their watches adjoin and their pieces merge, the absorbed piece's present vessels are now taken off. Until the absorb they are two pieces, as of neighbouring sectors.

**Test.** `tests/model/test_patterns.py`, `test_vessels_in_sight_count_once_towards_the_listing_when_a_stream_is_absorbed`.
