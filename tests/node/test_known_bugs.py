"""What a craft's metrics still get wrong."""

import pytest
from calls import Caller, call
from open_bugs import known, require


@pytest.mark.long
@known("a craft must not publish the figures of a caller without a key")
def test_the_backlog_of_a_feed_whose_key_is_refused_does_not_read_as_none(make_fleet):
    """The bound: the refusals are counted, and raise `FeedBacklog`."""
    craft, news = Caller(make_fleet(3).running), {"source": "ais", "backlog": 750}
    require(call(craft.api, "POST", "/v1/water", "sensor-revoked", news)[0] == 401)
    metrics = craft.get("/metrics")[1]
    require(b'wakemap_calls_total{route="/v1/water",status="401"} 1.0' in metrics)
    assert b"wakemap_feed_backlog_rows 0.0" not in metrics
