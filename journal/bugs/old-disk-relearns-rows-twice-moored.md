# A restored disk gave rows back twice, paid for by moored vessels

Found by an independent model that tested a fleet under faults. [The same cause and fix.](old-disk-relearns-rows-twice.md)
