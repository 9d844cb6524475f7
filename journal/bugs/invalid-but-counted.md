# A counted batch was called invalid

An independent model that tested the core found it: after `--max-rows` changed, a retry got 413, and its halves counted again.

**Cause.** The body was judged before the number. Likewise, overload refused a repeat before looking at it.

**Fix.** A bad body is still put to the core, which says `invalid` only where it would have folded. An ended feed
says `absent` for any later number. Under overload a repeat gets what is known of it.

**Test.** `tests/node/test_replies.py`.
