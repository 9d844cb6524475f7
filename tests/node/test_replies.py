"""What a sensor is told of a batch is true, whatever else is wrong with its call."""

from calls import Caller, rows


def test_a_counted_batch_is_not_called_invalid(fleet):
    craft = Caller(fleet.running)
    feed = craft.feed()
    first = craft.put(feed, 1, rows())
    assert craft.put(feed, 2, rows())[1]["n"] > first[1]["n"]
    assert craft.put(feed, 1, rows(201)) == craft.put(feed, 1, b"{") == first
    assert craft.put(feed, 3, rows(201))[1]["state"] == "invalid"
    other = Caller(fleet.running, 1)
    other.status(first[1]["token"])
    assert other.put(feed, 1, rows()) == first
