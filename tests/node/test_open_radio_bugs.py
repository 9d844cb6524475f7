"""What a member, a bundle or a recording can still do on a radio."""

import pytest
from node.test_group import Air, End, seed_secrets
from open_bugs import known, require


@pytest.fixture
def air(tmp_path, monkeypatch):
    seed_secrets(monkeypatch)
    return Air(tmp_path)


@known("only acknowledgements bear a mark of their sender")
def test_a_frame_under_another_members_name_is_refused(air):
    sender, named, hearer = (end.group for end in air.ends[:3])
    sender._frames = named._frames  # Its nonces, which are no secret among members.
    sender.broadcast(b"the map", air.now)
    heard = hearer.receive(air.flying.pop()[1], air.now)
    assert not heard or heard[0] != 1


@known("the first key follows from a secret in every bundle")
def test_a_bundle_opens_no_recording(air):
    air.shout(air.ends[0])
    scrapped = End(air, air.bundle(4)).group
    packet = scrapped._mask.take_off(air.sent[0][1])
    assert scrapped._ring.keys[0].open(packet[:10], packet[11:]) is None


@known("until it answers, a boot that has ended looks like one that has just begun")
def test_a_recording_under_the_present_key_draws_no_greeting(air):
    air.shout(air.ends.pop())
    recorded = air.sent.copy()
    air.ends[0].boot()
    air.meet()
    require(air.replay(recorded) == ([], []))
    air.shout(air.ends[0], b"")
    require(len(air.sent[-1][1]) <= 30 + 7)
    assert len(air.sent[-1][1]) <= 30
