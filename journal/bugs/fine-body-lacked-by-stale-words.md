# A fine body could be given up while three disks had it

[We knew](pieces-on-a-card.md#should-a-crafts-word-that-it-lacks-something-expire) that a craft's word that it lacks a fine body never expires. Within two bad disks, though, one of the head's own keepers must say so too.
It does only after it has let the head go for a later one, whose keepers may have spoken before they got that. If its card outran that head, the mender took the coarse body, and the detail was gone.

A craft that knows such a later head now says nothing, and the mender gets that head instead. We found the case by reasoning, and no storm has shown it.
`test_a_keeper_does_not_lack_a_fine_body_that_has_gone_on_into_a_later_head` checks the word, and not the race. After three bad disks, a backup that returns after all have spoken still comes too late.
