"""What a member, a bundle or a recording can do on a radio, as docs/security.md says."""

import pytest
from node.test_group import Air, End, seed_secrets


@pytest.fixture
def air(tmp_path, monkeypatch):
    seed_secrets(monkeypatch)
    return Air(tmp_path)


def test_a_member_can_send_a_frame_under_anothers_name(air):
    sender, named, hearer = (end.group for end in air.ends[:3])
    sender._frames = named._frames  # Its nonces, which are no secret among members.
    sender.broadcast(b"the map", air.now)
    heard = hearer.receive(air.flying.pop()[1], air.now)
    assert heard[0] == 1


def test_any_bundle_opens_a_recording_from_before_the_first_retirement(air):
    air.shout(air.ends[0])
    scrapped = End(air, air.bundle(4)).group
    packet = scrapped._mask.take_off(air.sent[0][1])
    assert scrapped._ring.keys[0].open(packet[:10], packet[11:]) is not None


def test_a_recording_under_the_present_key_draws_only_a_greeting(air):
    air.shout(air.ends.pop())
    recorded = air.sent.copy()
    air.ends[0].boot()
    air.meet()
    assert air.replay(recorded) == ([], [])
    air.shout(air.ends[0], b"")
    assert len(air.sent[-1][1]) <= 30 + 7
