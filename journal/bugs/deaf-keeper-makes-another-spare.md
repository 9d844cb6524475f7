# A deaf keeper made a needed one look spare

A storm on radios left a save pending for 30 s among five joined craft. One keeper was heard but heard nothing, so it never refused a save, and passed for following.
The third had fallen behind, and as a spare was sent a long message only every 30 s.

No keeper is spare after five tries. `test_a_keeper_that_is_behind_is_not_spared_for_one_that_never_answers` in `tests/replication/test_keepers.py` shows it.
