# After a damaged checkpoint, reads went backwards

An independent model found it: the craft ignored the file, and answered with less than before.

**Fix.** It calls the roll, as after a copy. Every craft is then heard before the next read.

**Test.** `test_a_craft_that_may_know_less_than_before_awaits_every_craft`.

**Cost.** No reads there until every craft has been up. A checkpoint that someone deletes is not noticed.
