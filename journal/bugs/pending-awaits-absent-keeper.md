# A batch stays pending until an absent keeper has been up

An independent model that tested the fleet showed it. [No safe protocol is quicker.](../waits.md)
