# A call on an old feed waited up to 10 s for its answer

In storms 203803 and 204026, such a call had no answer after 2.5 s. The first was on a retired craft's feed.

**Cause.** On radios a call waits for up to twelve beats, since `pending` makes its sensor change feeds. A sensor on an old feed is told to do that anyway, so the wait gained nothing.

**Fix.** Such a call is answered after 2 s, as on direct links. On a slow radio its sensor repeats it a few more times.

**Test.** `test_on_radios_a_retired_craft_s_call_is_answered_in_two_seconds_and_saved_later` in `tests/replication/test_replies.py`.
