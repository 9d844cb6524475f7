# A log with one short sortie passed for a standing sensor's

An independent model that tested the clients found it. A drone lay at its dock for ten hours but for 24 minutes, and the lane that it visited counted as watched for all ten.

**Cause.** A craft moved only if over a twentieth of its positions were far from the middle one, so that a bad fix would not count.

**Fix.** It also moves if it stays far off for a minute.

**Test.** `test_a_short_sortie_in_a_long_log_watches_its_water_only_while_it_lasts`, in `tests/feeder/test_watching.py`.
