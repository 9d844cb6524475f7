# After a retirement, the radio's key waited behind the places

Found by an independent model that tested radios. With 50 places, the tenth drone to take off beside one boat waited 63 to 68 s for its first save and read. Later an independent model that tested the tools saw a shut-out craft get, and serve, places that were drawn after its theft.

**Cause.** Every question for the key, and every ping of a retired craft, was answered with the whole roster. That used up the 40 kB which a craft allows for such answers.

**Fix.** From format 9 those answers have no labels, which come by the usual repair. Twelve drones each took 5 to 7 s. A craft that is retired or catching up lists no names or places.

**Test.** `tests/replication/test_labels.py`, `tests/node/test_group.py`, `tests/node/test_openapi.py`.
