# Crashed craft of 0.2.0 answer no reads in a mixed fleet

An independent model that tested upgrades found it. The wait ends once two of its keepers are upgraded. Stopping the old craft cleanly avoids it.

**Cause.** That release did not record whether its last batch was published, and its keepers are on the other side.

**Tried on paper.** Have two upgraded craft hold the batch in the keepers' place. [That can double it.](../waits.md)
