# A restored fleet on slow radios answered late

An independent model that tested the operator's tools restored 36 boats on 64 kbit/s from backups. They refused reads for well over 30 s.
Each of them calls the roll, so every card gains an answer for every craft. A trace of 42 simulated boats showed four wastes beside those 38 kB.

| Each on top of the last | Seconds until all answer |
|---|---|
| A craft that calls the roll no longer asks its neighbours the same by letter | 45 |
| A new card goes whole, and a craft's own goes unasked however long it is | 30 |
| A listing echoes 48 newcomers, for 24 | 30 |
| Once nobody saves, a neighbour's load of six seconds ago holds no frame back | 21 |

The second was a plain bug. A card's marks begin anew with each boot. If it changed before its first frame, the old card's mark could name a place in the new card's log, and only the steps from there were sent.
No neighbour could read those, and each asked about them on every beat, which filled the channel. Sending long cards unasked, which was our first guess, took 51 s without that fix.

The answers still grow with the square of the fleet, so restoring hundreds of radios at once takes longer. That was not run.

`test_a_restored_crowd_of_slow_radios_answers_in_30_s` in `tests/replication/test_power_cut.py` shows it.
