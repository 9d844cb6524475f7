# A backlog on several feeds never drained

An independent model that tested the whole cluster cut off a craft with six sensors for 30 s. Afterwards it saved 4 to 6 batches a second of the 12 that came.

Calls that were out of turn held all 64 places for 2 s each, and the call that they awaited was refused. A full queue now refuses the call that is furthest from its turn, which takes one sort of 65 calls.
`test_calls_that_are_out_of_turn_leave_a_place_for_the_one_that_they_await` in `tests/replication/test_replies.py` shows it.
