# Craft of a starved fleet saved nothing for minutes

`wakemap chaos starved` showed it of a restarted craft, and an independent model that tested overload of craft whose sensors kept retrying.
[Giving way](../starved-fleets.md#giving-way) has the causes, the fix and its cost.
