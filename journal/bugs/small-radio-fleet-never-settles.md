# A small fleet on radios never settled if it had just healed

Found by an independent model that tested the core. Six craft met after a partition, saved for five more seconds, and stopped. No stream ever settled.
A small fleet settled only 10 to 13 s after its last batch, and not within 30 s of catching up, so that agreement came first. After a heal the two never coincided.
It now waits only until catching up has ended for 4 s, and may settle until 20 s after the last batch.
A later settling would change the digest after the time for agreement, so a fleet whose catching up outlasts that still waits for new batches, like a large one.
`test_a_small_fleet_also_settles_just_after_it_has_caught_up` in `tests/replication/test_settling.py` shows it.
