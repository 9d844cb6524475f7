# A lost disk could save in a finished round

An independent model that tested the core booted a lost disk beside two craft that had missed over 1,024 of its rounds. It saved 30 batches in a round that the rest of the fleet called `finished`.
Totals and tokens stayed exact, but `finished` rose from 859 to 889 at the heal.

A lost disk must save among any two craft, and can only guess how far its rounds have gone. It skipped 1,024, as a moved folder does, so one move or two months were enough to outrun it.
It now skips 32,768, which is five years or 31 moves. `test_a_lost_disk_saves_in_no_finished_round_beside_craft_that_were_laid_up` shows it.

**Open:** a disk that is lost twice, beside craft that have heard of no save between. Both times it has the same disk and the same news, so no rule makes the second round the greater.
A clock is too coarse for four million rounds, and may be wrong. A kind of stream that no round finishes would change what `finished` means to clients. `tests/replication/test_open_bugs.py` shows it.
