# Three lost datagrams hid a lone link for 33 s

An independent model that tested the core found it. The sweep pinged each silent craft once in 12 s, whatever the fleet's size. That ping might need a handshake, which nothing repeated, and
was dropped if that took 1.5 s. The sweep also stopped, with no deadline, while gossip ran behind.

Now the sweep passes 50 craft a second, once in 1.5 to 12 s, and starts after 5 s of quiet. A handshake that stands still is prodded, and the last message waits 10 s for it. A backlog only makes a craft
wait longer before it takes a guest. The case now takes 10 s. While half of 300 craft are out of reach, pings take twice the bytes.

The tests are `test_a_lone_link_is_found_although_its_first_pings_are_lost` in `tests/replication/test_tangles.py`, and `test_one_ping_outlasts_a_slow_handshake_or_a_lost_flight` in `tests/node/test_sessions.py`.
