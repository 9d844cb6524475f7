# A retired craft's call waited up to 10 s for its answer

In storm 203803, a call on a retired craft's feed had no answer after 2.5 s at the craft that stood in for it.

**Cause.** On radios a call waits for up to twelve beats, since `pending` makes its sensor change feeds. A retired craft's sensor is told to do that at once, so the wait gained nothing.

**Fix.** Such a call is answered after 2 s, as on direct links. On a slow radio its sensor repeats it a few more times.

**Test.** `test_on_radios_a_retired_craft_s_call_is_answered_in_two_seconds_and_saved_later` in `tests/replication/test_replies.py`.
