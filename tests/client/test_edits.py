"""A session's names and places go back only after a minute, and with a warning."""

from wakemap.client._edits import Edits


def test_a_change_that_no_craft_has_any_more_is_given_up(caplog):
    edits = Edits()
    assert edits.take({"a": 2}, 0) and not edits.take({"a": 1}, 100)
    assert edits.take({"a": 2, "b": 1}, 150)
    assert not any(edits.take({"a": 2}, now_s) for now_s in (200, 259)) and not caplog.text
    assert edits.take({"a": 2}, 261) and "go back" in caplog.text
    assert edits.take({"a": 2}, 262)
