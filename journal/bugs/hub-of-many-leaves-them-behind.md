# A hub served 24 craft, and pulled from 13

An independent model that tested the core had 27 craft reach only a shore craft. After its restart, 8 to 14 of them stayed at one of six batches. And a hub
that 13 depended on took no new link for minutes.

Both were caps by count. With 24 askers remembered, each was forgotten before its next pull, so none ever looked stuck enough to be sent a whole. The ninth guest
was evicted as it was added. Now askers, guests and sources expire by age, and the bounds on parcels are only for memory. A hub pulls from as many guests a tick
as gives each a turn in 2 s. That costs a hub a few vectors for each craft that it serves.

The tests are `test_a_hub_that_has_restarted_serves_all` and `test_a_hub_that_many_depend_on_takes_one_more_link` in `tests/replication/test_tangles.py`, and `wakemap chaos hub`.
