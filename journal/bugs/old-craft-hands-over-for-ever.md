# An old craft's hand-over began anew with each boot of an heir

Found by an independent model that tested the core. A retired craft with 36 boots behind it had no heir after 250 s and 738 kB on a radio, among heirs that rebooted every 100 s.
It sent every piece on its disk to each heir, at 3 kB/s in all, and an heir forgets its place when it boots, since its disk may be another.

The heir still begins anew. But a long piece is now first named, and an heir that holds it, from a save or from before its boot, skips it.
The heir also writes down what it has inherited after every sixteenth piece, so that a boot trims few of them. The cost is one more round trip for each long piece that is needed.
That alone still left the case unfinished after 250 s. With a sixth of the channel for the hand-over, in place of a twelfth, it takes 120 s.
Pieces that no heir has still cross three times, so a full disk among strangers would take some 45 minutes.
`test_an_heir_that_has_booted_is_not_sent_its_pieces_again` in `tests/replication/test_choice_of_heirs.py` shows it.
