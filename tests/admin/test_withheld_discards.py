"""What commands make of the replies of craft, with no fleet running."""

from base64 import b64encode

import pytest
from open_bugs import known, require

from wakemap import rivals
from wakemap.admin import discarding
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Reply
from wakemap.area import Area
from wakemap.replication import joined

OLD, NEW, OTHERS = joined(0, 1, 9), joined(0, 1026, 5), joined(1, 3, 7)


@pytest.fixture
def authority(tmp_path):
    return Authority.create(tmp_path, 4, Area())


def reconcile(authority, craft=1, **told):
    authority.undone.clear()
    reply = Reply(b64encode(authority.signed_roster()).decode(), craft, **told)
    discarding.reconcile(authority, {"api": reply})


def withhold(authority):
    before = authority.roster()
    authority.discard({0}, confirmed=True, round=1)
    authority.note_discarded_boots(0, frozenset({OLD}))
    authority.withhold_discard(0, before)


@pytest.mark.parametrize(("last_round", "seen"), [(None, NEW), (0, NEW), (1026, None)])
def test_a_discard_names_the_last_boot_that_only_others_know_of(authority, last_round, seen):
    reconcile(authority, boots=frozenset({OLD, NEW, OTHERS}))
    authority.discard({0, 2}, round=last_round)
    assert [authority.roster().last_discard(craft).seen for craft in (0, 2)] == [seen, None]


def test_every_command_names_a_discard_that_waits_until_another_follows_it(authority, caplog):
    withhold(authority)
    reconcile(authority)
    assert (authority.undone, "the discard waits" in caplog.text) == (["craft-000"], True)
    authority.discard({0})
    caplog.clear()
    reconcile(authority)
    assert (authority.undone, caplog.text) == ([], "")


@known("a retired craft can put nothing back, so its discard is never resumed")
def test_a_discard_that_waits_outlasts_its_crafts_retirement(authority, caplog):
    withhold(authority)
    authority.retire(0)
    reconcile(authority, 0, boots=frozenset({OLD, NEW}), can_spare=frozenset({OLD, NEW}))
    require("retired while its discard waited" in caplog.text or authority.roster().generation(0))
    assert authority.roster().generation(0) == 1


@known("a restored folder gives the same generation again")
def test_a_second_discard_outranks_the_rows_that_followed_a_forgotten_one(authority, tmp_path):
    restored = Authority(tmp_path)
    for each in authority, restored:
        each.discard({0}, confirmed=True)
    both = rivals.join(restored.roster(), authority.roster())
    require(both.last_discard(0) == restored.roster().last_discard(0))
    assert both.generation(0) > authority.roster().generation(0)
