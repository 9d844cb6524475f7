# A key for each operator, and names without the signing key

## The problem

Twenty operators shared one key, so one who left cost all the others a new one. And naming a pattern took the fleet's folder, which can also retire any craft and discard its rows.

## Keys

An operator's key is the authority's signature on a name and on the fleet's operator key, as [a craft's sensor key](a-key-for-each-craft.md) is on its id. Revoking puts the hash of the name among the roster's dropped keys.

| Option | Verdict |
|---|---|
| List each key's hash in the roster | No. Every new operator would be sent to 300 radios, and a craft that is cut off would not know the key |
| A random key, revoked by its own hash | No. A restored folder could not revoke a key that it had not made |
| **A key that follows from the name** | Chosen. It needs no new field. Dropped keys already join by union, and outlast a restore. The price is that a revoked name cannot return |

## Names

Names must reach every craft, outlast disks, and enter the digest. The roster does all that, but only the authority could sign it.

| Option | Verdict |
|---|---|
| Notes on the card of the craft that was asked | No. They would end with that craft's boot or disk |
| A register of their own | No. The core knows three kinds, and each spread and store would need a fourth |
| An unsigned part of the roster | No. A stolen craft may still push rosters, and so could rename everything |
| Operators hold signing keys | No. A key is sent with each call, and a browser could not use it |
| **The craft that is asked signs a part with only names** | Chosen. Craft already hold rival rosters side by side, and follow their join |

Each pattern id has a count of its changes, and the join keeps the name with the greater count. To keep the newer part as a whole was simpler, but two operators who named different patterns across a partition would have lost one name in silence.

A part that another has wholly seen is dropped, or sixteen changes would fill the roster. Gossip needs a rank that rises with every change, and the sum of the parts' checksums falls when one is dropped.
So the rank now begins with the number of changes since the authority last signed. It has room for 4,095, and a craft then refuses until any command has taken the names in.

A command used to fail if a craft held more than it was given. It now ignores the names in that comparison, or an operator could have made a discard report failure.

## What it costs, and what is left

Each naming sends the whole roster to every craft, as `wakemap name` always did. Until the next command, the roster also carries about 180 bytes of signatures, and the names a second time.
A name is on one disk when its call returns, and is not promised like a batch. Over fifteen parts that have not seen each other can lose a name. The map has no field for naming yet.

Release 0.10.0 replaced these parts by [a value for each name](a-value-for-each-name.md).
