"""Sends the lane to a running fleet, and asks its stations."""

import json

import pytest
from calls import Caller
from history.lanes import AN_HOUR, GATE, GRID, MONDAY, scans

from wakemap.client import Operator, body_of

FIRST, LAST = "2026-01-05", "2026-01-08"


def send(fleet, craft, day, count=30, after_s=0):
    """Returns the token of the last batch."""
    caller = Caller(fleet.running, craft)
    feed, first_t = caller.feed(), GRID.start(MONDAY + day) + 12 * 3600 + after_s
    for number, batch in enumerate(scans(first_t, count, 30), 1):
        body = json.loads(json.dumps(body_of(batch), default=lambda array: array.tolist()))
        status, reply = caller.put(feed, number, body)
        assert status == 200
    return reply["token"]


def station(fleet, number=0, token=""):
    running = fleet.running
    return Operator(running.shore[number].api, running.operator_key, token=token, patience_s=60)


def whole(fleet, number=0, token=""):
    """By day: the hours, and the vessels an hour."""
    with station(fleet, number, token) as operator:
        periods = operator.past_gate(FIRST, LAST, "day", whole=True, **GATE)["periods"]
    return [(its["hours"], its["rightward"]) for its in periods]


def as_sent(days, *hours):
    return days == [(its, pytest.approx(AN_HOUR * bool(its), rel=0.1)) for its in hours]
