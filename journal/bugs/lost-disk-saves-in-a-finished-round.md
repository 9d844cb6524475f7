# A lost disk can save in a finished round (open)

An independent model that tested the core booted a lost disk beside two craft that had missed over 1,024 of its rounds. It saved 30 batches in a round that the rest of the fleet called `finished`.
Totals and tokens stayed exact, but `finished` rose from 859 to 889 at the heal.

A lost disk must save among any two craft, and can only guess how far its rounds have gone. A larger skip fails in the same way after an earlier skip that those two missed, and uses the rounds up sooner.
A clock is too coarse for four million rounds, and may be wrong. What is left to try is a kind of stream that no round's number ever finishes, which changes what `finished` means to clients.
`tests/replication/test_open_bugs.py` shows it.
