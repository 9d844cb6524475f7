# A key change handed back the leaked key, and `--drop-old` kept the wrong one

Found by an independent model that tested keys and certificates. A restored folder reached only a craft that had missed a key change.
`keys --new sensor --drop-old sensor` then made the leaked key again, byte for byte. With all craft restored too, it made a revoked one.
And once the fleet had reunited, `--drop-old` revoked the key just handed out, and kept the lost one.

**Cause.** A key followed from the roster's version, which a restored folder counts again. A key's age was its place in a list, where the join of two rosters put the older keys last.

**Fix.** Each key has a *making* in the roster: a random salt, a date, and the salts of the keys that it replaces (`admin/api_keys.py`). The salt makes it new, and still lets an old backup find it.
The date orders the keys. It is never before that of a key which the folder knows, so a wrong clock matters only between copies that did not know of each other.

A salt alone would have passed the script and left the hole: the leaked key, which the restored folder had never seen, would have gone on working after the reunion.
So `--drop-old` also records the date of the key that it keeps, and every craft refuses an older one, whenever it learns of it.

| For which key is the newest | Verdict |
|---|---|
| The one in the folder's file when the command began | No. A folder restored from `init` would keep the first key, and revoke the one in use |
| The date alone | No. On a replacement machine with a slow clock, it would keep the lost key |
| **The date, but refuse if this folder's own last key would go, and no other was made to replace it** | Chosen. The message says to make one more key, which is newer than both |

**Left.** If the folder and every craft are restored from before a revocation, nothing remembers it, and the keys of that time work again. The manual says to change them.
If two copies each revoke without knowing of the other, the later by their clocks wins.

**Cost.** About 50 bytes of the roster for each working key that a command made, and 60 once. `fleet.json` has format 2, which 0.7.0 refuses.

**Test.** `tests/admin/test_api_keys.py`.
