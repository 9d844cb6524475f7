# Named places

## The problem

Reports and events need gates and zones that outlast pattern ids, and that are the same at every craft. The radios are narrow, and an operator should not need the fleet's signing keys.

| Carry them as | Verdict |
|---|---|
| The coastline is carried: in the bundles | Each change would need every craft to be installed again |
| A register of their own | New messages, and new rules for restores and rival folders |
| A label of the roster for each place | Edits on two sides of a partition would merge. But each removed name stays for good as a count, and a join could pass the limits |
| **One label of the roster for all** | Chosen. A file already means "all places". Patterns' names have the signatures, the join and the operator's call, and a fleet without places sends the same bytes as before |

The price is that of two files that were set apart, one is lost whole. Both sides get the same one.

## The limits

Every change of the roster sends all of it. Coordinates are rounded to five decimals, or about a metre, which is far below the 256 m squares of the past.
Fifty places of twelve scattered points, with random names of 20 characters, add 5 kB. An operator's change carries them a second time, until the administrator's next command.

## Files

QGIS saves a layer in its own coordinate system, and often as `Multi` geometries of one part. Refusing those would refuse the most ordinary file, so they are converted.
Holes and several parts are refused, since `gate` and `zone` cannot answer for them. The tests' files are written by hand after those forms: neither program was run.

## A fault that this showed

Of two names that were given apart, craft kept the part with the greater checksum, but the administrator's next command took the one with the lesser bytes. So it changed the name in half of such cases. It now takes them in the craft's order.

Release 0.10.0 replaced the one label by [a value for each place](a-value-for-each-name.md).
