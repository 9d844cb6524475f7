# A new field of links renamed the pages of 0.7.0

An independent model that tried to break [the fixes of pages](../pages-for-good.md) found this before they were released. After a power cut just behind a seal, an upgrade and one lost disk, the fleet counted 2 of 801 saved batches.

We had added `idle` to a link, and assumed that an empty one is not encoded. In an array it is. A boot that sealed a page again from its log thus got another hash than its ledger's head named.
A link without idle feeds is now sealed as before. `test_a_page_has_the_name_that_release_0_7_0_gave_it` in `tests/replication/test_links.py` pins a name that 0.7.0 computed.
