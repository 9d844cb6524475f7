# A fast clock undid a discard

Found by an independent model that tried to break the new `retire` and `discard`. A clock ten minutes fast was put right
in a reboot, and all bad rows returned. [The same cause and fix.](second-desk-undoes-discard.md)
