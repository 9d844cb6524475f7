"""A boot leaves `version` for `finished`, and all that clients held of it still works."""

from calls import Caller, eventually, rows

from wakemap.client import Operator, is_finished, reflects


def test_a_finished_stream_keeps_its_batches_tokens_and_feeds(make_fleet):
    fleet = make_fleet(6)
    origin, old_feed = Caller(fleet.running), Caller(fleet.running).feed()
    saved, other = origin.put(old_feed, 1, rows(7))[1], Caller(fleet.running, 3)
    Caller(fleet.running, 5).save(rows(2))
    token = eventually(lambda: len((status := other.status())["version"]) == 2 and status["token"])
    with Operator(other.api, fleet.running.operator_key) as operator:
        assert saved["stream"] in next(operator.watch([saved["stream"]]))
        fleet.kill(0)
        fleet.start(0)
        origin.status()
        last = origin.save(rows())

        def finished():
            status = operator.status()
            assert reflects(status, saved["stream"], 1)
            return is_finished(status, saved["stream"])

        eventually(finished)
    status = other.status(f"{token},{saved['token']},{last['token']}")
    assert (saved["stream"][-2:], last["stream"][-2:]) == (".1", ".2")
    assert status["finished"] == {"000": {"before": 2, "batches": 1}}
    assert saved["stream"] not in status["version"]
    assert (status["batches"], status["repeats"], status["measurements"]) == (3, 0, 7 + 2 + 3)
    assert origin.put(old_feed, 1, rows(7))[1]["token"] == saved["token"]
    assert origin.write("PUT", f"/v1/feeds/{old_feed}/batches/2", rows(5))[1]["state"] == "pending"
    late = origin.put(old_feed, 2, rows(5))[1]
    assert (late["stream"], late["n"]) == (last["stream"], 2)
    assert other.status(late["token"])["measurements"] == 7 + 2 + 3 + 5
