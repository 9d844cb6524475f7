# Repeated calls left half of all rows off the map

An independent model that tested long lives had a sensor repeat 70 calls after a lost disk or a retirement, and stay on that feed for 1,130 more. 22,600 of 48,000 rows stayed in `other`.

The mend needed two single pieces at the end of the overlap. Only a feed's first 32 stayed single, and the others had made room for their blocks. A higher cap beside a fork had already failed for two running copies.

We first kept every piece of a craft that has two heads, calls the roll, or is retired and not accounted for. A cap of 4,096 on repeats with `skip` then held up a sunk craft's backlog for good, as an independent tester showed.
For a rollback without a trace we gave 1,024 first singles room of their own. That failed without the small blocks that lead on to a large one, then with six feeds, and then with more repeats than the room.

A disk now [keeps each piece until every craft has been heard since](../what-a-disk-awaits.md), and the writer refuses at the caps. `tests/replication/test_pieces.py` shows all this.
