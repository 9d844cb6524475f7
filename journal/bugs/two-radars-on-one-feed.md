# Two boats that sent to one feeder doubled the vessels

An independent model that tested the feeder found it: 37 to 40 for 20.

**Cause.** Each host had its own tracks, but all were one source, with one watch about the first host's position.

**Fix.** Each host that sends targets is a source of its own, with its own position, range and silence. The backlog records these once there is a second, so a lone radar's entries grow by two bytes.
A feeder tells 32 apart, and a further one takes the place of the one that has been silent for longest.

**Test.** `test_two_boats_that_send_to_one_feed_are_two_radars_each_about_its_own_position`, in `tests/feeder/test_no_row_lost.py`.
