# A retirement split a line of slow radios for minutes

Found by an independent model that checked the promises. Eight radios of 64 kbit/s in a line needed 67 s for a new key as a rule, and up to 200.
Craft asked for the key the moment that they heard a frame, so their questions and the roster's pages collided, and the roster went again only after 9 s.
A craft now asks, and sends the roster, at most once after each of its own frames. The line then took 17 s, and [now takes 9](../meeting-on-a-radio.md#changing-the-key). [Keys without handshakes](../keys-without-handshakes.md) has the trials.
`tests/independent/test_slow_key_change.py` shows it.
