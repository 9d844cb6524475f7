# Pings to machines that were off stopped all sending for 3 s

It was suspected from the code, and a bare socket showed it: a datagram that awaits ARP is charged to its socket, and 256 of them fill the stock buffer. A craft that
is alone pings up to 900 addresses at once. Fleets on loopback have no ARP, so no test had seen it.

The buffer is now twice as large, and datagrams for addresses that have been silent get only half of it. That costs one system call for each of those.
The test is `test_pings_to_machines_that_are_off_leave_room_for_the_others` in `tests/node/test_networks.py`.
