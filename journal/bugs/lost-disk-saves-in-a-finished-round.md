# A lost disk could save in a finished round

An independent model that tested the core booted a lost disk beside two craft that had missed over 1,024 of its rounds. It saved 30 batches in a round that the rest of the fleet called `finished`.
Totals and tokens stayed exact, but `finished` rose from 859 to 889 at the heal.

A lost disk must save among any two craft, and can only guess how far its rounds have gone. It skipped 1,024, as a moved folder does, so one move or two months were enough to outrun it.
It now skips 32,768, which is five years or 31 moves. `test_a_lost_disk_saves_in_no_finished_round_beside_craft_that_were_laid_up` shows it.

## Two skips to one round

That left a disk that is lost twice, beside craft that have heard of no save between. We had written that no rule could help, since both disks hear the same news.
Storm 203297 then showed it with one bad disk: a folder was moved, and a copy from before the move was put back.

The argument overlooked the roll call. A disk in doubt finishes no round until every craft has answered, so every craft has seen its card by then.
That card now *reserves* the round to which the disk will skip, and all later cards repeat it. The next disk in doubt skips from there.
The storm still failed, since its copy was taken during the doubt, and believed that it had reserved already. So each boot that finds a cause for doubt begins anew.
The other idea was to keep the round beside the file of revocations, which a lost disk takes along as a rule.

**Left.** An independent model showed that craft on direct links forget that card if they lose power before their next checkpoint. `tests/replication/test_open_bugs.py` shows it.

[A patch](../patches/write-a-callers-card.patch) has them write the caller's card before they answer. That test then passes, and so do the quick scenarios of bad disks and reads, and storms 0 to 149. Release 0.9.0 [has it](../a-roll-call-awaits-hand-overs.md#the-callers-card).
It is not in the code: its commits reshuffle the storms, so that 98 passes by chance, and there was no time to run the rest, real craft or a second reader.
It costs each craft a commit for each roll call, and a card on disk for each craft that has ever called one. A slow or full disk still answers without writing, since it must not hold up another's reads.
I first meant to await the log of what a craft has heard, but that does not count cards.

**Cost.** About six bytes in the whole card of a craft that was ever in doubt. Each doubt now uses up a skip, even if no batch came during it.

**Test.** `test_nor_does_one_that_would_skip_no_further_than_the_disk_before` in `tests/replication/test_bad_disks.py`.
