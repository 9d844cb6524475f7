# A paused craft's 413 lost rows

An independent model that tested the feed's fixes found it. 99 of 981 were given up as unknown.

**Cause.** After a doubt, the client took 413 and 422 for "cannot tell". That was true of 0.5.0's craft.

**Fix.** A craft now judges the number first, so these end the doubt, and the batch is halved.

**Test.** `test_a_craft_that_finds_the_number_free_and_the_rows_wrong_ends_a_doubt`.
