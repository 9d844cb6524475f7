# A large fleet's digests changed again after it had agreed

The model that worked on agreement found this in a trace of 300 modelled patrols. A few streams settled 30 to 45 s after the last batch, by a rule that was meant for small fleets.
[The last seconds of agreement](../the-last-seconds-of-agreement.md) has the cause and the fix. Those streams now keep their coarse bodies until their turn or an order, as the others do.

`test_no_short_settling_changes_a_large_fleet_s_digest_after_the_last_batch` in `tests/replication/test_settling.py` shows it.
