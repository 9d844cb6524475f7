# A counted call was answered `invalid`

Two independent models found this, one after a lost disk and one at a craft that answered for a retired one. The call had been saved under a greater `--max-rows`, out of reach.
The sensor cut its batch up, as the manual says, and 500 rows counted as 800.

`Writer.submit` called any number free that its heads lacked. A craft now says `pending` for another boot's feed until it answers reads, and for a retired craft's until it has heard every other craft since the retirement.
The cost is that an invalid batch on such a feed learns that only later, once the craft that are off have been up.

To spare a large batch that wait, we first held such calls only to the greatest `--max-rows`. An independent tester then had the retired craft, which ran on unaware, call the same batch `invalid`, and 501 rows counted as 1,001.
We took that back. The same tester found that each boot began the wait anew, so its end is now on the disk.
One case is left: a call that is only on the retired craft's own disk, under a greater `--max-rows`, is called `invalid` before the hand-over brings it.

The first two tests of `tests/replication/test_replies.py` show it.
