# A retired craft on a radio never handed over

Found by an independent model that tested the radios. A retired craft passed one member, and then lay beside another for 120 s without handing over a saved batch.
It sent a long first item to three addresses at a time, always in one order. The radio's pace dropped all but the first, which was for the craft that had left.

Letters now await their turn, one for each addressee. The address that has waited longest is tried first, with a few bytes, and a radio's address only if it has been heard since.
The member then has the batch after 8 s on 64 kbit/s.
`test_letters_beyond_the_pace_take_turns` in `tests/node/test_group.py`, and `tests/replication/test_choice_of_heirs.py`, show it.
