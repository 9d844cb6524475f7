# A stolen craft was sent the administrator's own key

Found by an independent model that read the code of 0.7.0. `retire --stolen` calls every listed craft, the stolen one too. With the key that it was
sent, the thief put the fleet's own roster back with `"discard": true`. That dated the craft's last discard to now, and 0 of 1,200 saved rows of a backlog reached the map.
No command could revoke the key.

**Cause.** The key was one fixed signature, good at every craft for ever, and the flag beside the roster was not signed.

**Fix.** There is no such key. A craft gives out a challenge, and the authority signs it with a hash of the whole decree (`node/challenges.py`). The challenge names
its craft, carries a tag under a secret of that boot, and works once within a minute. So strangers cost the craft no memory, and no clock need be right.

| Not chosen | Why |
|---|---|
| One standing key for each craft | Whoever once read it, at a proxy or on a host that changed hands, would command that craft for good |
| A signed time | A craft's clock may be unset |
| The old key for craft of 0.7.0 | A thief would pose as one. The commands say "upgrade the craft first" |

A thief can pass on another craft's challenge. The command does not sign one that comes from the listed address of a different craft. At an address that only `--api`
names it cannot tell, and the thief then gains one reading of the roster, or delivers the very decree that the administrator signed.

**Cost.** One more round trip for each call, on the same connection.

**Test.** `tests/admin/test_signed_calls.py`.
