# An heir with a full disk stalled a hand-over

Found by an independent model that tested failing disks. A retired craft had two of its three heirs after 45 s, though four disks worked.
It gave an heir up only when that fell silent, and one with a full disk goes on answering.
An heir now keeps its place only while it has got further within 10 s. It is still tried while a place is free, so a slow disk costs at most one more copy.
`test_an_heir_whose_disk_is_full_gives_up_its_place` in `tests/replication/test_choice_of_heirs.py` shows it.
