# A retirement split a fleet that was at its duty's limit

Found by an independent model that tested the radios. Five idle craft had `--duty 0.1`. The one that was told of a retirement was cut off for over 200 s, and no other heard of it.
Empty frames had spent the account, and a question, key or roster that found no room was dropped.
Empty frames now take at most half of a duty, and such packets await their turn. In four runs the fleet saved and agreed 21, 28, **51 and 57 s** after the retirement. [Now it takes 8 to 17](../meeting-on-a-radio.md#changing-the-key).
The cost is a longer beat where a duty allows under 8 kbit/s. [A duty that is spent evenly](../a-duty-spent-evenly.md) has the rules.
`test_a_retirement_spreads_though_the_duty_allows_one_packet_at_a_time` in `tests/node/test_group.py`, and
`test_an_idle_fleet_leaves_a_part_of_a_tight_duty_unspent` in `tests/replication/test_even_radios.py`, show it.
