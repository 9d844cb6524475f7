"""A vessel's id comes back as it was given, or is refused by its row."""

import pytest
from calls import call, rows


@pytest.mark.parametrize("path", ["/v1/forecast", "/v1/match"])
@pytest.mark.parametrize(
    ("track", "accept", "status"),
    [
        ("\udcf8", "json", 400),
        (1 << 70, "msgpack", 400),
        (1 << 70, "json", 200),
        ("ø", "json", 200),
    ],
)
def test_an_id_that_the_reply_cannot_hold_is_refused(fleet, path, track, accept, status):
    api, key = fleet.running.craft[0].api, fleet.running.operator_key
    body, headers = rows(2, track=[1, track]), {"Accept": f"application/{accept}"}
    found, reply, _ = call(api, "POST", path, key, body, headers)
    assert found == status
    assert reply["vessels"][1]["track"] == track if status == 200 else "row 1 " in str(reply)
