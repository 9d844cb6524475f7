# Other feeds ended a feed's order

An independent model that tested the whole cluster opened 300 feeds beside one that stayed open. That one's call 3 was then counted without call 2.

The boot had taken a new name, and any guest went after half a second. A writer now remembers under which names it has opened feeds, and keeps those in order.
Such a feed is still told `pending` once, so that its sensor moves on. `test_a_feed_keeps_its_order_when_its_boot_takes_a_new_name` in `tests/replication/test_replies.py` shows it.
