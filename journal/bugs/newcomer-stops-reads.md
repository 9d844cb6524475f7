# A newcomer stopped the reads of craft that had been away

Two independent models found this, one testing saving and one the whole cluster. A craft had missed 50 boots of another, and then met only a spare that had started since.
It refused every read for as long as the two were alone. No disk was bad.

The spare had got the head whole, so it had never needed its pages. The newer head displaced the one that was shown, and reads waited for a comparison.
Every craft now fetches spare pages, and reads stand at the older head meanwhile. [Pages for good](../pages-for-good.md) has the costs.
A craft that crashes before its next checkpoint still waits for the pages.

The two tests that use `beside_a_newcomer` in `tests/replication/test_pages.py` show it.
