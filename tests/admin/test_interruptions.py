"""Commands that are interrupted, repeated, or run at once."""

import json
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

import pytest
from calls import Caller, call, eventually, rows

from wakemap.admin import authority as module
from wakemap.admin.authority import Authority
from wakemap.admin.publish import changing
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.fleet import Running
from wakemap.lab import forks
from wakemap.lab.launcher import LocalFleet


def interrupt(*_, **__):
    raise KeyboardInterrupt


def test_an_interrupted_init_can_be_repeated(tmp_path, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Authority, "save", interrupt)
        Authority.create(tmp_path, 3, Area())
    assert len(Authority.create(tmp_path, 3, Area()).serving()) == 3


def test_init_spares_the_bundles_of_a_fleet_whose_secrets_are_kept_elsewhere(tmp_path):
    folder = Authority.create(tmp_path, 3, Area()).bundle_folder(0)
    bundle = Bundle.load(folder)
    (tmp_path / "fleet.json").unlink()
    with pytest.raises(WakemapError, match="left from another fleet"):
        Authority.create(tmp_path, 3, Area())
    assert Bundle.load(folder) == bundle


def test_craft_added_at_the_same_time_get_identities_of_their_own(tmp_path):
    def add(name):
        with changing(tmp_path, ()) as authority:
            authority.provision(craft := authority.add(name, None))
        return Bundle.load(authority.bundle_folder(craft)).craft

    Authority.create(tmp_path, 3, Area())
    with ThreadPoolExecutor(4) as pool:
        assert sorted(pool.map(add, "abcd")) == [3, 4, 5, 6]


@pytest.mark.long
def test_a_fleet_starts_after_a_change_of_keys_was_interrupted(tmp_path, monkeypatch):
    authority = Authority.create(tmp_path, 3, Area())
    authority.add_key("operator")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(module.Bundle, "load", interrupt)
        authority.save()
    with LocalFleet(tmp_path) as fleet:
        key = (tmp_path / "operator.key").read_text().strip()
        assert key == authority.key("operator")
        assert call(fleet.running.craft[0].api, "GET", "/v1/status", key)[0] == 200


@pytest.mark.long
def test_replacing_the_operator_key_survives_an_interruption_and_ends_its_watches(
    make_fleet, tmp_path
):
    fleet = make_fleet(3)
    craft, old_key = Caller(fleet.running), fleet.running.operator_key
    request = Request(f"{craft.api}/v1/watch", headers={"Authorization": f"Bearer {old_key}"})
    with urlopen(request, timeout=30) as events:
        with changing(fleet.folder, ()) as authority:
            authority.add_key("sensor")
        stream = craft.save(rows())["stream"]
        assert any(stream.encode() in line for line in events)

        authority.add_key("operator")
        authority.drop_old_keys("operator")
        authority.save()  # And no craft is told.
        with changing(fleet.folder, ()):
            pass
        new_key = Running.load(fleet.folder).operator_key
        assert call(craft.api, "GET", "/v1/status", new_key)[0] == 200
        assert call(craft.api, "GET", "/v1/status", old_key)[0] == 401
        stream = Caller(fleet.running, 1).save(rows())["stream"]
        assert stream.encode() not in events.read()
    Authority.create(tmp_path, 3, Area())
    with pytest.raises(WakemapError, match="another fleet's"), changing(tmp_path, [craft.api]):
        pass


@pytest.mark.long
def test_a_trial_on_this_machine_leaves_the_hosts_listed(tmp_path):
    Authority.create(tmp_path, 3, Area(), ["127.0.0.1", "127.0.0.2", "127.0.0.3"])
    before = Running.load(tmp_path)
    with LocalFleet(tmp_path):
        assert all(craft.pid for craft in Running.load(tmp_path).craft)
    assert Running.load(tmp_path) == before


def test_an_interrupt_while_craft_start_leaves_none_behind(tmp_path, monkeypatch):
    started, forked = [], forks.Forked

    def start_and_interrupt(pid):
        started.append(forked(pid))
        if len(started) == 2:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        return started[-1]

    monkeypatch.setattr(forks, "Forked", start_and_interrupt)
    before = signal.signal(signal.SIGUSR1, interrupt)
    try:
        with pytest.raises(KeyboardInterrupt), LocalFleet(tmp_path, 3):
            pass
        assert len(started) == 3
        assert None not in [process.poll() for process in started]
    finally:
        signal.signal(signal.SIGUSR1, before)
        for process in started:
            process.send_signal(signal.SIGKILL)


@pytest.mark.long
def test_craft_outlive_a_hang_up_and_a_killed_up(tmp_path):
    command = [sys.executable, "-m", "wakemap", "up", "fleet", "--craft", "3"]
    listing = tmp_path / "fleet" / "running.json"
    up = subprocess.Popen(["nohup", *command], cwd=tmp_path, start_new_session=True)
    try:
        eventually(listing.exists)
        running = Running.load(listing.parent)
        os.killpg(up.pid, signal.SIGHUP)
        Caller(running).save(rows(5))
        assert up.poll() is None

        up.kill()
        again = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert "craft-000 still runs" in again.stderr
        assert json.loads(listing.read_text())["craft"][0]["pid"] == running.craft[0].pid

        os.kill(running.craft[0].pid, signal.SIGKILL)
        with subprocess.Popen(running.craft[0].command, cwd="/") as restarted:
            try:
                assert Caller(running).status()["measurements"] == 5
            finally:
                restarted.terminate()
    finally:
        os.killpg(up.pid, signal.SIGKILL)
        up.wait()


@pytest.mark.long
def test_a_craft_goes_on_after_sighup(fleet):
    fleet.kill(4, signal.SIGHUP)
    eventually(lambda: "SIGHUP" in (fleet.folder / "logs" / "craft-004.log").read_text())
    assert Caller(fleet.running, 4).status()["craft"] == "craft-004"
