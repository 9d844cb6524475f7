# A file fed in a partition doubled after the heal

An independent model that tested the feed's fixes found it. 2,000 for 1,000.

**Cause.** Its witnesses had only stood in for the lowest craft.

**Fix.** A mark lists its keepers, who hand it on when lower craft are back, or when they are retired.

**Test.** `test_a_file_that_was_fed_while_the_first_craft_were_off_becomes_known_to_them`.
