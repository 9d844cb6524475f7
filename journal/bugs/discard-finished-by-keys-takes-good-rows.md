# A `discard` that `keys` finished took good rows

Found by an independent model that tested a fleet under faults. [The same cause and fix.](cut-short-discard-loses-later-rows.md)
