# `up` on a backup joined the live fleet

An independent model that tested the operator's tools tried a backup with `wakemap up COPY`, beside the running fleet. It started on the next free addresses, found
the live craft by the cards in its checkpoints, and forked every stream. The live fleet then counted 10,348 of 24,250 saved rows.

A second copy of every craft is far past the two bad disks that are survived, but `up` made it unasked. It now holds a lock by the fleet's id, among all accounts of
the machine, and refuses a second. Craft of `up` listen on loopback, so no other machine can reach them. The test is `tests/lab/test_launcher.py`.
