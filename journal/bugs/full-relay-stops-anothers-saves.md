# A relay with a full disk stopped another craft's saves and reads

Two independent models found these. A craft behind such a relay saved none of 20 batches, though four disks worked. And after a lost disk, its roll call awaited a tail that the relay had only in memory.

A keeper passed a tail on only once its own disk had it. One whose disk fails now passes it on from memory, and says that it is no holder. Leaving such tails out of its answers would have mended only the roll call.
We also keep these saves from its ledger, whose waiting writes would pile up. So each goes to the relay whole.

The first two tests of `tests/replication/test_keepers.py` show it.
