# One slow link among fast ones carried next to nothing

An independent model that tested the radios joined two sites by a link of 1.2 s. They took 40 s to over 100.

Every timeout was the median link's. So long replies were given up while they were on their way, and a reply to a pull that had been repeated was thrown away. Now each link has
its own timeout, for pulls, parcels, saves and claims, and a reply to any of the last three pulls is taken.

That alone would have been slower still: the window shrank as the round trip grew, since that was taken for a queue, and one fragment a round trip is 1 kB/s. The least round trip
ever seen cannot tell a queue from a long way, as routes change. The gaps within a burst can. A receiver now fetches as many fragments as pass in 0.15 s, up to 32, and the next
reply starts with as many. A link over three times as slow as the typical one holds up no other pull.

On real craft the case now takes 1 s. A dead craft on a slow link is noticed later, after seven of its round trips. The tests are `test_long_summaries_cross_one_slow_link_between_fast_sites`,
`test_a_slow_link_holds_up_no_fast_one` and `test_a_batch_is_not_sent_again_while_a_far_keeper_answers` in `tests/replication/test_tangles.py`.
