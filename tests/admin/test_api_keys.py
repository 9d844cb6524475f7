"""A new key is new, and a dropped one stays dropped, whichever copy of the folder acts."""

import json
import shutil
import time
from base64 import b64encode

import pytest

from wakemap import rivals
from wakemap.admin import publish
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Reply
from wakemap.area import Area
from wakemap.credentials import Bundle, key_hash
from wakemap.errors import WakemapError


@pytest.fixture
def copies(tmp_path):
    first = Authority.create(tmp_path / "0", 3, Area())
    return first, *(Authority(shutil.copytree(first.folder, tmp_path / name)) for name in "12")


@pytest.fixture
def make(monkeypatch):
    def make_key(folder, hour, drop=False):
        monkeypatch.setattr(time, "time", lambda: 1.7e9 + 3600 * hour)
        folder.add_key("sensor")
        if drop:
            folder.drop_old_keys("sensor")
        return folder.key("sensor")

    return make_key


def met(*folders):
    """What a craft holds once it has heard of all."""
    open_roster = Bundle.load(folders[0].bundle_folder(0)).open_roster
    return rivals.opened([its.signed_roster() for its in folders], open_roster)


@pytest.mark.parametrize("was_dropped", [False, True])
@pytest.mark.parametrize("more_versions", [0, 5])
def test_a_restored_folder_revokes_a_leaked_key_that_it_never_knew(
    copies, make, was_dropped, more_versions
):
    lost, restored, _ = copies
    leaked = make(lost, 1, was_dropped)
    for _ in range(more_versions):
        lost.set_format(lost.roster().format)  # Only its version rises.
    assert (fresh := make(restored, 2, drop=True)) != leaked
    assert met(lost, restored).roster.sensor_key_hashes == (key_hash(fresh),)


@pytest.mark.parametrize("ahead", [0, 1])
@pytest.mark.parametrize("dropping", [1, 2])
def test_drop_old_keeps_the_key_that_was_made_last(copies, make, ahead, dropping):
    make(copies[0], 1)
    copies[ahead].add_key("operator")
    fresh = make(copies[1], 2)
    copies[dropping].catch_up([met(*copies).signed])
    copies[dropping].drop_old_keys("sensor")
    assert copies[dropping].key("sensor") == fresh
    assert met(*copies).roster.sensor_key_hashes == (key_hash(fresh),)


def test_a_slow_clock_does_not_make_a_lost_key_the_one_that_stays(copies, make):
    lost, restored, _ = copies
    make(lost, 5)
    make(restored, 0)
    restored.catch_up([met(*copies).signed])
    with pytest.raises(WakemapError, match="each made a new sensor key"):
        restored.drop_old_keys("sensor")
    third = make(restored, 0, drop=True)
    assert met(*copies).roster.sensor_key_hashes == (key_hash(third),)


def test_a_folder_drops_its_own_key_once_another_has_replaced_it(copies, make):
    first, second, _ = copies
    make(first, 5)
    second.catch_up([first.signed_roster()])
    newest = make(second, 0)
    first.catch_up([second.signed_roster()])
    first.drop_old_keys("sensor")
    assert met(*copies).roster.sensor_key_hashes == (key_hash(newest),)


def test_copies_that_dropped_each_others_keys_under_0_7_0_get_a_new_one(copies):
    for folder, (own, other) in zip(copies, ("ab", "ba"), strict=False):
        held = json.loads((path := folder.folder / "fleet.json").read_text())
        held["dropped_keys"] = [key_hash(held["keys"]["sensor"][0]), key_hash(other)]
        held["keys"]["sensor"], held["new_keys"] = [own], [key_hash(own)]
        path.write_text(json.dumps(held | {"version": 3, "format": 1}))
    first, second = (Authority(its.folder) for its in copies[:2])
    first.catch_up([met(first, second).signed])
    assert met(first, second).roster.sensor_key_hashes == (key_hash(first.key("sensor")),)


def test_a_folder_whose_slow_clock_lost_its_key_does_not_settle_for_the_leaked_one(copies, make):
    lost, restored, _ = copies
    make(lost, 30, drop=True)
    make(restored, 7, drop=True)
    restored.catch_up([met(lost, restored).signed])
    with pytest.raises(WakemapError, match="--new sensor"):
        restored.drop_old_keys("sensor")
    newest = make(restored, 8, drop=True)
    assert met(lost, restored).roster.sensor_key_hashes == (key_hash(newest),)


def replace_key(make, folder, hour, of_craft):
    roster = b64encode(folder.signed_roster()).decode()
    publish._catch_up(folder, [Reply(roster, t=time.time() + 3600 * (h - hour)) for h in of_craft])
    return make(folder, hour, drop=True)


@pytest.mark.parametrize(("own", "of_craft"), [(7, [31]), (7, [31, 31, 0]), (31, [7, 7])])
def test_slow_clocks_on_either_side_do_not_keep_the_older_key(copies, make, own, of_craft):
    replace_key(make, copies[0], 30, [30, 30, 900])
    last = replace_key(make, copies[1], own, of_craft)
    assert met(*copies).roster.sensor_key_hashes == (key_hash(last),)


@pytest.mark.parametrize(
    ("first", "second"),
    [((30, [30]), (7, [7])), ((30, [30]), (7, [7, 7, 31])), ((30, [900, 900]), (31, [31, 31]))],
    ids=["all slow", "most slow", "fast ones dated the leaked key"],
)
def test_a_folder_whose_key_lost_by_wrong_clocks_names_the_survivor_and_the_remedy(
    copies, make, caplog, first, second
):
    """Both orders of the two commands give the same two rosters."""
    lost, restored, _ = copies
    leaked = replace_key(make, lost, *first)
    replace_key(make, restored, *second)
    caplog.clear()
    restored.catch_up([met(lost, restored).signed])
    assert f"SHA-256 begins {key_hash(leaked)[:8]}" in caplog.text and leaked not in caplog.text
    assert "--new sensor --drop-old sensor" in caplog.text and "operator" not in caplog.text
    newest = make(restored, second[0], drop=True)
    assert met(lost, restored).roster.sensor_key_hashes == (key_hash(newest),)
