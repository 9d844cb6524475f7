# A restore forgot a retirement, and revived dropped keys (K79)

A model that reviewed the fleet key found it. The roster was only in the data folder and the bundle, so a craft with old copies of both trusted a stolen craft again, until it was told.

**Fix.** Once anything is revoked, a craft keeps the signed roster in its user's state folder too, which the guide's restore does not touch (`node/revocations.py`). A boot joins only its stolen craft and its keys to the roster, as one more rival.
So they spread to the other craft, and to a restored folder, under the authority's signature. A folder that cannot be written costs a warning.

| Rejected | Why |
|---|---|
| Take the whole roster from that copy | A craft that had handed over would be shut out while the restored fleet lacks its batches, and discards would return without their dates |
| An unsigned list of ids | It cannot be passed on, and craft whose retired sets differ have no radio key in common |
| A restored craft trusts nobody until two others have shown their rosters | The end of a line has one neighbour, and craft that were restored together agree on the old roster |

**Cost.** One small file, written and synced at each change of keys or stolen craft.
An independent model found two gaps in the first fix. Craft that 0.7.0 had shut out were not remembered; all now count as stolen, since it kept no reason. And beside an ordinary retirement, clients got no news; the remembered list now names both kinds.
With a stolen craft come the names of all that were added since, so restored craft await those too, until `keys` runs.
A whole machine from before [cannot know](../what-no-key-can-do.md).

**Test.** `tests/admin/test_revocations.py`.
