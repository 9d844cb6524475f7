# Threads on one operator overran its deadline

An independent model that tested the feed's fixes found it. `Unavailable` came after 10, 20, 30 and 40 s.

**Cause.** Patience began with a call's turn.

**Fix.** It begins with the call, or with the last answer.

**Test.** `test_calls_that_wait_behind_one_that_finds_no_craft_give_up_with_it`.
