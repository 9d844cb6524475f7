# `retire` was content with one heir

Found by an independent model that tried to break the new `retire` and `discard`. It shut two craft out when only the
third craft of their island had their batches; that one sank with 1,000 rows. The command took any heir's neighbours to
copy it. It now awaits three heirs, and carries to them. With fewer than three other craft running it waits 10 s, and
leaves the hand-over open. `test_one_heir_on_the_island_is_not_enough` in `tests/admin/test_retiring.py` shows it.
