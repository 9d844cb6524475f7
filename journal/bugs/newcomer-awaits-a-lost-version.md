# A radio that had just booted waited a minute for a version that nobody had

Storm 93253 found it, one of 600 fresh seeds. A craft catches up to one neighbour's vector of one moment. That vector had a card which the neighbour itself no longer showed, and the craft neither saved
nor answered until it gave the vector up, after 60 s. Now it takes a new one as soon as the neighbour shows less than it did, at no cost.

The test is `test_a_newcomer_does_not_await_what_its_neighbour_has_lost` in `tests/replication/test_broadcast.py`.
