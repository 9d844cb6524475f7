"""A stream leaves `version` for `finished`, and all that clients held of it still works."""

from itertools import count

from calls import Caller, eventually, rows

from wakemap.client import Operator, is_finished, reflects
from wakemap.credentials import Bundle
from wakemap.node.api.tokens import Tokens


def test_a_finished_stream_keeps_its_batches_tokens_and_feeds(make_fleet):
    fleet = make_fleet(6)
    origin, old_feed = Caller(fleet.running), Caller(fleet.running).feed()
    saved = origin.put(old_feed, 1, rows(7))[1]
    bundle = Bundle.load(fleet.folder / "bundles" / "craft-000")
    keeper, *_ = Tokens(bundle.token_secret).feed(old_feed).term.keepers
    other = Caller(fleet.running, 1 + keeper % 5)
    Caller(fleet.running, 5).save(rows(2))
    token = eventually(lambda: len((status := other.status())["version"]) == 2 and status["token"])
    with Operator(other.api, fleet.running.operator_key) as operator:
        assert saved["stream"] in next(operator.watch([saved["stream"]]))
        for craft in (0, keeper):  # Without that keeper's word, the craft needs a new stream.
            fleet.kill(craft)
        fleet.start(0)
        feed, numbers = origin.feed(), count(1)
        fleet.start(keeper)

        def finished():
            assert origin.put(feed, next(numbers), rows())[0] == 200
            status = operator.status()
            assert reflects(status, saved["stream"], 1)
            return is_finished(status, saved["stream"])

        eventually(finished)
    last = origin.put(feed, batches := next(numbers), rows())[1]
    status = other.status(f"{token},{saved['token']},{last['token']}")
    assert (saved["stream"][-2:], last["stream"][-2:]) == (".1", ".2")
    assert status["finished"] == {"000": {"before": 2, "batches": 1}}
    assert saved["stream"] not in status["version"]
    assert status["batches"] == sum(status["version"].values()) + 1 == batches + 2
    assert status["measurements"] == 7 + 2 + 3 * batches
    assert origin.put(old_feed, 1, rows(7)) == (200, saved)
    assert origin.put(old_feed, 2, rows())[0] == 409
