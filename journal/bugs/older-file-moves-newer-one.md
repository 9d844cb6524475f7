# An older file for the whole fleet moved a newer one

An independent model that read the [books of time](../books-of-time.md) found it. `feed` sends a file to all craft in step, so it looked live, and Friday's file at one craft looked like a wrong leap. The fleet's pace now moves back only what had itself kept that pace, or is short.

Two files of different days that go to one craft at once, and at one pace throughout, looked like two live sensors, and got one date. That has [since been mended](../counts-that-stay-wrong.md#old-entries-that-call-a-bug-open).

**Test.** `tests/model/test_clocks.py`, `test_an_older_file_for_the_whole_fleet_does_not_move_a_newer_one_at_one_craft`. The rest is in `test_open_faults.py`.
