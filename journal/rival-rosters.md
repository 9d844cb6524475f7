# Two rosters, of which neither has all of the other

Two copies of the fleet's folder, or a restored one in a partition, can each sign the next version. Craft kept whichever came
first, so they never agreed; or the one with ages, so a dropped key worked again.

| Option | Verdict |
|---|---|
| Break the tie by a hash | Craft agree, but one change is undone in silence, be it a retirement |
| Reserve the version at a majority first | No change in a partition, and none with `--api` of one craft |
| **Craft hold both, and follow their join** | Chosen |

Retirements, discards and craft only grow, so they join by themselves. Keys do not: a roster that lacks a key may be older than it,
or have dropped it. A roster now lists the keys that commands have made and dropped. The first idea, the union less the dropped,
would have brought back keys that an earlier release had dropped without a record.

A roster that adds nothing to the newest is let go, so there is one again after the next command. Still the newer roster's alone:
patterns' names, `ca.pem` until that command, and [the craft of an id that both copies gave out](bugs/restored-folder-reuses-an-id.md).
