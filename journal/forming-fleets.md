# Fleets on awkward networks

Each row but the refusal is a test on real craft in `tests/node/test_networks.py`.

| Fault | Cause | Mended by |
|---|---|---|
| Names that resolve late, or change | One look-up at start | Look-ups in the background. A name that fails keeps its last address |
| A craft's own address changes | Its card is written once a boot | It restarts in place. Changing a live card would have needed a new rule in the core, and restarts are already safe |
| IPv6 names; both families | An IPv4 socket | One socket for both |
| A second source address | The answer came from an address that nobody had knocked at | Replies leave from the address that was reached. First packets leave from the advertised one if it is on the route's interface; always using it would break a craft with a radio and a modem |
| Link-local hosts | | Refused with the cause: an interface's name means nothing elsewhere, and fits no certificate |
| A path of 1,280 bytes | Fragments of 1,380 | Fragments of 1,196, and TCP segments of 1,220 for the API |

A wrong guess: start-up first waited only 2 s for names. With a slower name server the craft would have
started on loopback, learnt its address, and restarted for ever. It now waits for the first look-ups.

With packets over 1,280 bytes dropped, three craft saved all 163,756 rows of the New York week in 20 s,
against 19 s without the rule, and no packet met it. Release 0.2.0 stalled at about 92,000.
