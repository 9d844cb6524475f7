# The API's replies could exceed the duty

The model that made [other traffic count](direct-link-escapes-duty.md) left this open. A caller that reached the API through the radio got its reply at once, and the account paid afterwards.
A few megabytes were then more than the hour allowed, and the craft saved nothing until they were paid for.

The server now talks to such a caller through a relay (`node/links/rationing.py`). It passes one segment at a time, reads the interface's count before each, and takes only a quarter of the duty while the account is down to the reserve for saves.
It lies below TLS, so handshakes and event streams wait too. Requests are read at the same pace, since their acknowledgements also go on the air.

Refusing such callers would have been shorter, but 0.7.0 served them. The kernel's own pacing is for each connection, and knows nothing of the frames.

Callers by any other interface cost one look-up of a route. A relay takes two more files, so under a duty a craft holds a third as many connections. The first version instead broke the oldest of 64, and an independent model showed that idle strangers then ended an operator's events.
It also gave callers nothing but savings, and the same model showed that a small, busy fleet never earns any once they are gone. No call was then answered.
An even quarter was not enough either, since a handshake took ten seconds, so callers may save up 20 s of theirs. Longer beats for a craft without savings did not help.

A craft still cannot stop other programs, or the kernel's answers to pings and to attempts to connect. It pays for those by silence.

`test_replies_through_the_radio_wait_for_the_duty` in `tests/node/test_radio.py` shows it.
