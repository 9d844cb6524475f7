# After a lost disk, reads await every craft

An independent model that tested the fleet showed it. [No safe protocol is quicker.](../waits.md)
