# A counted call was answered `invalid`

Two independent models found this, one after a lost disk and one at a craft that answered for a retired one. The call had been saved under a greater `--max-rows`, out of reach.
The sensor cut its batch up, as the manual says, and 500 rows counted as 800.

`Writer.submit` called any number free that its heads lacked. A craft now says `pending` for another boot's feed until it answers reads, and for a retired craft's until it has heard every other craft since the retirement.
That alone would leave a large batch that was never counted waiting for a craft that is off. So such a call is held only to the greatest `--max-rows`, and is saved. The union counts it once.
The cost is that a malformed batch on such a feed learns that only later.

The first two tests of `tests/replication/test_replies.py` show the core's part.
